#include "replication/absence_tracker.h"

namespace subspace {

// A link that ends between heartbeats was closed, and its process has most likely exited.
void AbsenceTracker::on_link_down(NodeId peer, MonotonicTime now) {
  Peer& state = peers_[peer];
  const bool was_closed =
      state.message_time && now - *state.message_time < 3 * options_.heartbeat_interval;
  state.suspension_time = now + (was_closed ? options_.closed_peer_suspension_delay
                                            : options_.silent_peer_suspension_delay);
}

bool AbsenceTracker::is_suspension_due(NodeId peer, MonotonicTime now) {
  if (network_.is_link_up(peer)) return false;
  std::optional<MonotonicTime>& suspension_time = peers_[peer].suspension_time;
  if (!suspension_time) suspension_time = now + options_.silent_peer_suspension_delay;
  return now >= *suspension_time;
}

}  // namespace subspace
