#pragma once

#include <boost/container/flat_map.hpp>

#include "cluster/cluster_clock.h"
#include "common/ids.h"
#include "common/timer.h"
#include "replication/replication_options.h"

namespace subspace {

// Times a node's rounds and syncs, which cost the same whatever they carry. A token bucket lets an
// idle node start a round at once. Without a token, the round waits for a multiple of
// round_interval in cluster time, so busy nodes send together and one sync covers all leaders.
class RoundScheduler {
 public:
  RoundScheduler(EventLoop& loop, const ClusterClock& clock, const ReplicationOptions& options,
                 Task run_round);

  void request_round();

  // `leader`, which may be the local node, has sent entries.
  void record_entries(NodeId leader) { last_rounds_[leader] = get_round_number(); }
  // How long a sync should wait for the busy leaders whose entries of this round have not arrived.
  Duration get_sync_delay() const;

 private:
  Duration get_phase() const { return clock_.get_precise_time() % options_.round_interval; }
  int64_t get_round_number() const { return clock_.get_precise_time() / options_.round_interval; }
  void start_round();

  EventLoop& loop_;
  const ClusterClock& clock_;
  const ReplicationOptions& options_;
  Task run_round_;
  MonotonicTime next_token_time_;
  boost::container::flat_map<NodeId, int64_t> last_rounds_;
  Timer timer_;
};

}  // namespace subspace
