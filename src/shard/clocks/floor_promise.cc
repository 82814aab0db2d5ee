#include "shard/clocks/floor_promise.h"

#include <algorithm>

namespace subspace {

UniverseTime FloorPromise::raise_floor(UniverseTime target) {
  players_.accounts.visit_records([&](PlayerId player, const Account& account) {
    target = std::min(target, clocks_.get_earliest_stamp(account, players_.sessions.find(player)));
  });
  players_.sessions.visit_records([&](PlayerId, const SessionState& session) {
    for (const PendingRequest& pending : session.pending_requests) {
      target = std::min(target, pending.earliest_stamp);
    }
  });
  if (target > get_floor()) promised_floor_.get_mutable() = target;
  return get_floor();
}

}  // namespace subspace
