#include "common/log.h"

#include <array>
#include <mutex>

#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

namespace subspace {
namespace {

// A program may replace the default logger once it has set the level.
spdlog::logger& get_logger() {
  static std::once_flag initialization;
  std::call_once(initialization,
                 [] { spdlog::set_default_logger(spdlog::stderr_color_mt("subspace")); });
  return *spdlog::default_logger_raw();
}

spdlog::level::level_enum convert_level(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err, spdlog::level::off};
  return kLevels[static_cast<size_t>(level)];
}

}  // namespace

void set_log_level(LogLevel level) { get_logger().set_level(convert_level(level)); }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args arguments) {
  if (!get_logger().should_log(convert_level(level))) return;
  get_logger().log(convert_level(level), fmt::vformat(format, arguments));
}

}  // namespace subspace
