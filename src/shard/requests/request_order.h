#pragma once

#include "common/hash_map.h"
#include "shard/accounts/session_state.h"
#include "shard/rules.h"

namespace subspace {

// Summarizes a player's earlier pending requests, to decide whether a later one may start.
//
// Requests to one vessel travel through one mailbox, which keeps their order, so they are
// pipelined. A two-vessel write takes another route, and so runs alone on both its vessels. A clock
// change runs when no other shard can still evaluate the old clock.
class RequestOrder {
 public:
  explicit RequestOrder(const Rules& rules) : rules_(rules) {}

  void add_earlier_request(const PendingRequest& pending);
  bool can_start(const v1::Request& request) const;

 private:
  const Rules& rules_;
  bool has_state_write_ = false;
  bool has_vessel_request_ = false;
  bool has_queued_clock_change_ = false;
  // True for a vessel whose requests may not be followed yet.
  HashMap<VesselId, bool> is_blocked_by_vessel_;
};

}  // namespace subspace
