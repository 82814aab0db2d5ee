#pragma once

#include <memory>

#include "common/timer.h"
#include "simulation/run_context.h"

namespace subspace {

// A connection that breaks one rule of the protocol, which the SDK never does. The run fails if
// the node disconnects it for another reason.
class FaultyClient final : private ConnectionHandler {
 public:
  FaultyClient(RunContext& context, SimulatedMachine& machine, NodeId node);

 private:
  void on_frame(std::string_view bytes) override;
  void on_close(const Status& /*reason*/) override { keepalive_timer_.stop(); }

  std::string make_first_frame() const;
  void stop_reading();
  void send_keepalive();

  RunContext& context_;
  const v1::ErrorCode expected_code_;
  std::unique_ptr<Connection> connection_;
  int keepalive_count_ = 0;
  bool is_logged_in_ = false;
  Timer keepalive_timer_;
};

}  // namespace subspace
