#include "shard/requests/request_order.h"

#include "shard/requests/request_kinds.h"

namespace subspace {

void RequestOrder::add_earlier_request(const PendingRequest& pending) {
  const v1::Request& request = pending.command.request;
  has_queued_clock_change_ |= changes_clock(request) && !pending.is_in_flight();
  if (!is_vessel_request(request)) return;
  has_vessel_request_ = true;
  has_state_write_ |= request.has_update() || request.has_separate();
  const auto [vessel, host] = get_named_vessels(request);
  is_blocked_by_vessel_[vessel.id] |= is_pair_write(request) || !pending.is_in_flight();
  if (is_pair_write(request)) is_blocked_by_vessel_[host.id] = true;
}

bool RequestOrder::can_start(const v1::Request& request) const {
  if (!changes_clock(request) && !is_vessel_request(request)) return true;
  if (has_queued_clock_change_) return false;
  if (changes_clock(request)) return !has_vessel_request_;
  // Any vessel may be a carrier, whose position the trade reads by a path of its own.
  if (rules_.orders_trades_after_state_writes && request.has_trade() && has_state_write_)
    return false;
  const auto [vessel, host] = get_named_vessels(request);
  if (is_pair_write(request)) {
    return !is_blocked_by_vessel_.contains(vessel.id) && !is_blocked_by_vessel_.contains(host.id);
  }
  const auto entry = is_blocked_by_vessel_.find(vessel.id);
  return entry == is_blocked_by_vessel_.end() || !entry->second;
}

}  // namespace subspace
