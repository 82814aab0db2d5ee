#include "cli/time_text.h"

#include <array>
#include <charconv>

#include <absl/time/time.h>
#include <fmt/core.h>

#include "common/time.h"

namespace subspace {
namespace {

constexpr auto kUnits = std::to_array<std::pair<std::string_view, Milliseconds>>(
    {{"d", kDay}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}});

}  // namespace

StatusOr<int64_t> parse_time(const std::string& name, const std::string& text) {
  if (text == "0") return 0;
  std::string_view rest = text;
  uint64_t total = 0;
  for (const auto& [suffix, unit] : kUnits) {
    uint64_t count = 0;
    const auto [end, error] = std::from_chars(rest.data(), rest.data() + rest.size(), count);
    const std::string_view tail = rest.substr(end - rest.data());
    if (error != std::errc() || tail.substr(0, tail.find_first_of("0123456789")) != suffix)
      continue;
    if (count > (kMaxUniverseTime.value - total) / unit.count()) {
      return absl::InvalidArgumentError(fmt::format("{} {} exceeds the limit {}", name, text,
                                                    format_time(kMaxUniverseTime.value)));
    }
    total += count * unit.count();
    rest = tail.substr(suffix.size());
  }
  if (!text.empty() && rest.empty()) return static_cast<int64_t>(total);
  return absl::InvalidArgumentError(fmt::format(
      "{} \"{}\" must be integers with the units d, h, m, s and ms in this order, such as 300d12h",
      name, text));
}

std::string format_time(int64_t milliseconds) {
  if (milliseconds == 0) return "0";
  std::string text = milliseconds < 0 ? "-" : "";
  for (const auto& [suffix, unit] : kUnits) {
    if (const int64_t count = milliseconds / unit.count()) {
      text += fmt::format("{}{}", std::abs(count), suffix);
    }
    milliseconds %= unit.count();
  }
  return text;
}

std::string format_real_time(int64_t real_time_ms) {
  if (real_time_ms == 0) return "-";
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(real_time_ms),
                          absl::UTCTimeZone());
}

}  // namespace subspace
