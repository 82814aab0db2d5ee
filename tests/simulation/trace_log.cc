#include "simulation/trace_log.h"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

#include "common/log.h"

namespace subspace {
namespace {

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit TraceSink(const RunContext& context) : context_(context) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    context_.print_line(
        fmt::format("[{}] {}", spdlog::level::to_string_view(message.level), message.payload));
  }
  void flush_() override {}

  const RunContext& context_;
};

}  // namespace

TraceLog::TraceLog(const RunContext& context) {
  set_log_level(context.config.options.is_traced ? LogLevel::kDebug : LogLevel::kOff);
  spdlog::get("subspace")->sinks() = {std::make_shared<TraceSink>(context)};
}

TraceLog::~TraceLog() { spdlog::get("subspace")->sinks().clear(); }

}  // namespace subspace
