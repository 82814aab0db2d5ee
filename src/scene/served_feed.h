#pragma once

#include <optional>
#include <vector>

#include "scene/subscription_table.h"

namespace subspace {

// The server's end of one feed: an ordered stream to one gateway for a set of local replicas.
class ServedFeed {
 public:
  ServedFeed(FeedServerContext& context, NodeId gateway, uint64_t feed_id,
             std::vector<ShardId> shards, ClusterTime resume_time);

  // Returns false if `request` is malformed.
  bool handle_request(const internal::FeedRequest& request);

  const MemberTable& get_members() const { return members_; }
  void on_version_appended(const VersionPtr& version, ClusterTime log_time);
  void on_entry_applied();
  // Stops serving `shard`, and tells the gateway.
  void abandon_shard(ShardId shard);

  // A feed without shards has ended, and may be destroyed.
  const std::vector<ShardId>& get_shards() const { return shards_; }

 private:
  // A log time that is settled once the writes before it have been matched and sent.
  struct Settlement {
    ClusterTime log_time;
    size_t matcher_mark = 0;
    int remaining_report_count = 0;
  };

  void start_serving();
  void start_read_barrier();
  void on_read_barrier_passed(const internal::FeedBarrier& barrier);
  void on_read_failed(const Status& status);
  void report_progress();
  void report_settled_time();
  void flush_output();

  FeedServerContext& context_;
  // Sorted. Each has a local replica.
  std::vector<ShardId> shards_;
  // Set by the first read barrier. Until then the replicas may be behind those of the gateway's
  // previous feed, so nothing is read from them.
  bool is_current_ = false;
  // The newest barrier that has not passed. The one that opens the feed has no id.
  std::optional<internal::FeedBarrier> barrier_;
  ClusterTime resume_time_;
  Settlement settlement_;
  ClusterTime awaited_pair_time_;
  ClusterTime sent_resolved_time_;
  bool are_log_times_due_ = false;
  FeedOutput output_;
  MemberTable members_;
  SubscriptionTable subscriptions_;
  Timer progress_timer_;
  Timer barrier_timer_;
  TaskScope scope_;
};

}  // namespace subspace
