#include "simulation/run_record.h"

#include "checker/checker.h"
#include "checker/read_back.h"

namespace subspace {
namespace {

// Prints the traffic that it passes on.
class TracingObserver final : public ClientObserver {
 public:
  TracingObserver(RunContext& context, std::string name, ClientObserver& next)
      : context_(context), name_(std::move(name)), next_(next) {}

  void on_connection_open(uint64_t number, std::string_view address) override {
    context_.write_trace("{}/{} connects to {}", name_, number, address);
    next_.on_connection_open(number, address);
  }
  void on_frame_sent(uint64_t number, const v1::ClientFrame& frame,
                     std::string_view bytes) override {
    trace_message(number, "sends", frame);
    next_.on_frame_sent(number, frame, bytes);
  }
  void on_frame_received(uint64_t number, const v1::ServerFrame& frame,
                         std::string_view bytes) override {
    trace_message(number, "receives", frame);
    next_.on_frame_received(number, frame, bytes);
  }
  void on_connection_close(uint64_t number, const v1::Error& reason) override {
    trace_message(number, "closes", reason);
    if (reason.code() != v1::ERROR_CODE_UNSPECIFIED) {
      ++context_.result.counts["error." + v1::ErrorCode_Name(reason.code())];
    }
    next_.on_connection_close(number, reason);
  }

 private:
  void trace_message(uint64_t number, std::string_view verb,
                     const google::protobuf::Message& message) {
    if (!context_.config.options.is_traced) return;
    context_.write_trace("{}/{} {} {}", name_, number, verb, message.ShortDebugString());
  }

  RunContext& context_;
  const std::string name_;
  ClientObserver& next_;
};

}  // namespace

RunRecord::RunRecord(RunContext& context)
    : context_(context),
      recorder_([&context] { return MonotonicTime(context.simulation.get_time()); }) {}

ClientObserver& RunRecord::create_observer(PlayerId player) {
  std::string name = fmt::format("player{} client{}", player, observers_.size());
  return *observers_.emplace_back(
      std::make_unique<TracingObserver>(context_, std::move(name), *recorder_.add_observer()));
}

void RunRecord::read_back_and_check() {
  const Status status =
      checker::read_back(recorder_.get_record(), recorder_, context_.cluster.make_client_runtime(),
                         context_.make_client_options(),
                         [this](PlayerId player) { return context_.make_client_options(player); });
  if (!status.ok()) return context_.add_failure("read-back: " + status.ToString());

  const RunConfig& config = context_.config;
  const StatusOr<checker::CheckResult> result = checker::check_record(
      recorder_.get_record(),
      {.max_clock_drift_ppm = config.cluster.loop.max_clock_drift_ppm,
       .total_clock_steps = std::chrono::ceil<Milliseconds>(context_.total_clock_step),
       .checks_lag = !config.options.has_faults,
       // The limit of update_delivery at the 99.9th percentile.
       .max_delivery_delay = 400ms,
       .expects_immediate_delivery = !config.changes_membership,
       .expects_no_pilots = true});
  if (!result.ok()) return context_.add_failure("checker: " + result.status().ToString());
  for (const checker::Violation& violation : result->violations) {
    context_.add_failure(violation.to_string());
  }
  for (const auto& [name, count] : result->counts) {
    context_.result.counts["checked." + name] = count;
  }
}

}  // namespace subspace
