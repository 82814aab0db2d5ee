#include "server/object_store_config.h"

#include <fmt/format.h>

namespace subspace {
namespace {

// Redacted text must leave the store within a day.
constexpr Duration kMaxTieringInterval = 6h;

void read_tiering_interval(TomlReader& table, std::string_view key, Duration& interval) {
  table.read_duration(key, interval, 1s, 100ms);
  if (interval <= kMaxTieringInterval) return;
  table.add_error(key,
                  fmt::format("{} exceeds the limit {}", interval / 1s, kMaxTieringInterval / 1s));
}

}  // namespace

std::optional<S3Config> read_object_store_table(TomlReader table, TieringOptions& options) {
  if (table.list_keys().empty()) return std::nullopt;
  read_tiering_interval(table, "upload_interval_s", options.upload_interval);
  read_tiering_interval(table, "sweep_interval_s", options.sweep_interval);
  table.read_duration("min_chat_age_s", options.min_chat_age, 1s);
  size_t cache_mib = options.cache_bytes >> 20;
  table.read_integer("cache_mib", cache_mib, 1, 1 << 20);
  options.cache_bytes = cache_mib << 20;
  return read_s3_config(table);
}

}  // namespace subspace
