#include "server/log_writer.h"

#include <pthread.h>
#include <unistd.h>

#include <thread>
#include <utility>

#include <absl/time/time.h>
#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <nlohmann/json.hpp>

#include "common/time.h"
#include "net/signal_block.h"

namespace subspace {
namespace {

constexpr size_t kMaxQueuedLineCount = 8192;
constexpr Duration kFlushTimeout = 1s;

// Never destroyed: the destructor would wait for a stalled reader.
const std::shared_ptr<spdlog::details::thread_pool>& get_queue() {
  static const auto* const kQueue = new auto(std::make_shared<spdlog::details::thread_pool>(
      kMaxQueuedLineCount, /*threads_n=*/1, [] { pthread_setname_np(pthread_self(), "stderr"); }));
  return *kQueue;
}

class JsonFormatter final : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& line, spdlog::memory_buf_t& output) override {
    const nlohmann::ordered_json object{
        {"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromChrono(line.time),
                                  absl::UTCTimeZone())},
        {"level", spdlog::level::to_string_view(line.level).data()},
        {"message", std::string(line.payload.begin(), line.payload.end())}};
    output.append(object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n');
  }
  std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonFormatter>(); }
};

// It bypasses stdio, whose lock a blocked write would hold against exit().
class StandardErrorSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 private:
  void sink_it_(const spdlog::details::log_msg& line) override {
    spdlog::memory_buf_t text;
    const uint64_t count = count_dropped_log_lines();
    if (const uint64_t new_count = count - std::exchange(reported_count_, count); new_count > 0) {
      const std::string report =
          fmt::format("dropped {} log lines, because standard error blocked", new_count);
      formatter_->format({line.logger_name, spdlog::level::warn, report}, text);
    }
    formatter_->format(line, text);
    for (std::string_view rest(text.data(), text.size()); !rest.empty();) {
      const ssize_t size = ::write(STDERR_FILENO, rest.data(), rest.size());
      if (size <= 0) return;
      rest.remove_prefix(size);
    }
  }
  void flush_() override {}

  uint64_t reported_count_ = 0;
};

}  // namespace

void start_log_writer(LogLevel level, LogFormat format) {
  set_log_level(level);
  const SignalBlock block;
  const auto logger = std::make_shared<spdlog::async_logger>(
      "subspace", std::make_shared<StandardErrorSink>(), get_queue(),
      spdlog::async_overflow_policy::overrun_oldest);
  if (format == LogFormat::kJson) logger->set_formatter(std::make_unique<JsonFormatter>());
  logger->set_level(spdlog::default_logger()->level());
  spdlog::set_default_logger(logger);
}

// The flush request leaves the queue only after the line before it has been written.
void flush_log_writer() {
  spdlog::default_logger()->flush();
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kFlushTimeout;
  while (get_queue()->queue_size() > 0 && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
}

uint64_t count_dropped_log_lines() { return get_queue()->overrun_counter(); }

}  // namespace subspace
