#pragma once

#include "common/timer.h"
#include "metadata/control_channel.h"
#include "node/node_context.h"

namespace subspace {

// Keeps an ephemeral gateway in the topology. It asks to join whenever the node is unlisted, which
// includes after a pause or a partition that outlasted gateway_removal_delay.
class EphemeralMembership {
 public:
  EphemeralMembership(NodeContext& node, ControlChannel& channel);

  // Ends all attempts to join. Call it once. If the metadata group does not answer in time,
  // `on_done` runs anyway, and the record expires later.
  void leave_cluster(Task on_done);

 private:
  void send_due_request();
  internal::ControlRequest make_request() const;
  void finish_leaving();

  NodeContext& node_;
  ControlChannel& channel_;
  bool is_request_pending_ = false;
  Status last_refusal_;
  // Set while the node leaves.
  Task on_left_;
  Timer request_timer_;
  Timer leave_timer_;
};

}  // namespace subspace
