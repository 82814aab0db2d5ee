#include "simulation/run_record.h"

namespace subspace {
namespace {

class TracingObserver final : public ClientObserver {
 public:
  TracingObserver(RunContext& context, std::string name)
      : context_(context), name_(std::move(name)) {}

  void on_connection_open(uint64_t number, std::string_view address) override {
    context_.write_trace("{}/{} connects to {}", name_, number, address);
  }
  void on_frame_sent(uint64_t number, const v1::ClientFrame& frame,
                     std::string_view /*bytes*/) override {
    trace_message(number, "sends", frame);
  }
  void on_frame_received(uint64_t number, const v1::ServerFrame& frame,
                         std::string_view /*bytes*/) override {
    trace_message(number, "receives", frame);
  }
  void on_connection_close(uint64_t number, const v1::Error& reason) override {
    trace_message(number, "closes", reason);
  }

 private:
  void trace_message(uint64_t number, std::string_view verb,
                     const google::protobuf::Message& message) {
    if (!context_.config.options.is_traced) return;
    context_.write_trace("{}/{} {} {}", name_, number, verb, message.ShortDebugString());
  }

  RunContext& context_;
  const std::string name_;
};

}  // namespace

ClientObserver& RunRecord::create_observer(PlayerId player) {
  std::string name = fmt::format("player{} client{}", player, observers_.size());
  return *observers_.emplace_back(std::make_unique<TracingObserver>(context_, std::move(name)));
}

void RunRecord::read_back_and_check() {}

}  // namespace subspace
