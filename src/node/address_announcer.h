#pragma once

#include "common/timer.h"
#include "node/control_service.h"
#include "node/node_context.h"

namespace subspace {

// Asks the metadata group to record the addresses that this process advertises, for as long as the
// topology lists the node with others.
class AddressAnnouncer {
 public:
  AddressAnnouncer(NodeContext& node, ControlService& control);

 private:
  void announce_addresses();

  NodeContext& node_;
  ControlService& control_;
  bool is_request_pending_ = false;
  Timer timer_;
};

}  // namespace subspace
