#pragma once

#include <vector>

#include "scene/loading/feed_loader.h"

namespace subspace {

// The server's end of one feed: an ordered stream to one gateway for a set of local replicas.
class ServedFeed {
 public:
  ServedFeed(FeedServerContext& context, Endpoint gateway, uint64_t feed_id,
             std::vector<ShardId> shards, ClusterTime resume_time);

  // Returns false if `request` is malformed.
  bool handle_request(const internal::FeedRequest& request);

  void on_entry_applied();
  // Stops serving `shard`, and tells the gateway.
  void abandon_shard(ShardId shard);

  // A feed without shards has ended, and may be destroyed.
  const std::vector<ShardId>& get_shards() const { return shards_; }

 private:
  enum class State {
    // The gateway is still sending the subscriptions that it had on the previous feed.
    kReopening,
    // The replicas may be behind those of the previous feed until a read barrier has passed.
    kCatchingUp,
    kServing,
  };

  void start_serving();
  void start_read_barrier();
  // It passes the earlier barriers too.
  void on_read_barrier_passed(uint64_t barrier_id);
  void abandon_all_shards(const Status& reason);
  void report_progress();
  // The replicas have applied every write with a lower log time.
  ClusterTime get_log_time() const;
  // The matcher has also reported the contacts of every such write.
  ClusterTime get_matched_time() const;
  void report_log_times();
  void report_stalled_intents();
  void flush_output();

  FeedServerContext& context_;
  // Sorted. Each has a local replica.
  std::vector<ShardId> shards_;
  State state_ = State::kReopening;
  // Those that have not passed, the oldest first. The one that opens the feed has no id.
  std::vector<internal::FeedBarrier> barriers_;
  ClusterTime resume_time_;
  ClusterTime awaited_pair_time_;
  ClusterTime sent_resolved_time_;
  ClusterTime sent_partial_resolved_time_;
  std::vector<VesselId> sent_stalled_vessels_;
  FeedOutput output_;
  MemberTable members_;
  SubscriptionTable subscriptions_;
  FeedLoader loader_;
  Timer progress_timer_;
  Timer barrier_timer_;
  TaskScope scope_;
};

}  // namespace subspace
