#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include <boost/circular_buffer.hpp>

#include "cluster/cluster_clock.h"
#include "cluster/peer_network.h"
#include "common/slot.h"
#include "common/task_scope.h"
#include "common/timer.h"
#include "subspace/internal/feed.pb.h"
#include "view/feeds/feed_input.h"
#include "view/feeds/feed_plan.h"
#include "view/feeds/low_watermark.h"
#include "view/signal.h"

namespace subspace {

// The gateway's end of one feed.
struct Feed {
  Endpoint get_server() const { return {node, loop}; }

  uint64_t id = 0;
  NodeId node;
  LoopIndex loop;
  // Sorted, and never empty.
  std::vector<ShardId> shards;
  FeedInput input;
  uint64_t passed_barrier_id = 0;
  internal::FeedServerMessage unsent;
  // While the feed is new: the subscriptions that predate it and have not been sent to it yet.
  std::optional<std::vector<uint64_t>> reopening_ids;
  // From the feed's last report.
  std::vector<uint64_t> lagging_scene_ids;
  // From the last update that listed them. Sorted.
  std::vector<VesselId> stalled_vessels;
  // Set by a report, and cleared by the next check.
  bool are_queries_stalled = false;
  ClusterTime opening_time;
};

// Assigns every shard to at most one feed, moves shards whose feed fails or lags, and derives the
// low watermark from the feeds' progress. A shard that stays without a leader is excluded: it gets
// no feed, and nothing waits for it.
class FeedSet {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // Writes to the feed's shards may have been missed since their previous feed. The observer
    // fills `feed.reopening_ids`, and later gets reopen_subscription() for each.
    virtual void on_feed_opened(Feed& feed) = 0;
    virtual void reopen_subscription(Feed& feed, uint64_t subscription_id) = 0;
    // Some shard leaves the feed. Precedes on_feed_closed().
    virtual void on_shard_released(uint64_t feed_id) = 0;
    virtual void on_feed_closed(uint64_t feed_id) = 0;
    // No feed replaces those that have closed.
    virtual void on_shards_excluded() = 0;
    virtual void on_visibility_changed(const LowWatermark::Changes& changes) = 0;
    // is_current() or is_complete() has changed.
    virtual void on_completeness_changed() = 0;
    // The number of scenes that a new feed would have to load.
    virtual size_t get_scene_count() const = 0;
    // Whether the feed has yet to load a subscription that had loaded on its predecessor.
    virtual bool is_reloading(uint64_t feed_id) const = 0;
  };

  FeedSet(EventLoop& loop, PeerNetwork& network, Router& router, const ClusterClock& clock,
          uint32_t shard_count, uint32_t max_window_bytes, Observer& observer);

  std::map<uint64_t, Feed>& get_feeds() { return feeds_; }
  // Each returns null if there is no such feed now.
  Feed* find_feed(uint64_t feed_id);
  Feed* find_feed(ShardId shard) { return shards_[shard.value].feed; }
  Feed* find_feed(VesselId vessel) { return find_feed(get_vessel_shard(vessel)); }
  ShardId get_vessel_shard(VesselId vessel) const {
    return get_shard(get_slot(vessel), shards_.size());
  }
  bool is_local(const Feed& feed) const { return feed.node == preferences_.local_node; }
  uint64_t get_opened_feed_count() const { return last_feed_id_; }

  // Whether requests have recently been sent in at least every second kFeedRequestInterval.
  bool is_busy() const;
  // The request is sent with the others of the next few milliseconds.
  internal::FeedRequest& get_request(Feed& feed);

  // Call it when `update` arrives, so that the wait for its turn does not count against its source.
  // Returns false if it is malformed.
  bool record_arrival(const Feed& feed, const internal::FeedUpdate& update);
  // Call it after the update's versions have been applied, and it has left `feed.input`.
  void apply_progress(Feed& feed, const internal::FeedUpdate& update);

  // These three may destroy feeds.
  void on_shard_lost(NodeId sender, const internal::LostShard& lost);
  void abandon_feed(const Feed& feed);
  void on_link_down(NodeId node);

  // From here on, "all shards" means those that are not excluded.
  bool covers_all_shards() const { return unassigned_shard_count_ == 0; }
  // All shards have a feed, and none lags.
  bool is_current() const { return is_current_; }
  // Moreover, no vessel is hidden.
  bool is_complete() const { return is_complete_; }
  // Call it before relying on is_complete() at `time`, because the periodic check may be late.
  void check_completeness(ClusterTime time) {
    if (is_current_ && time > complete_until_) update_completeness();
  }
  // Whether the subscriptions that are loaded and do not lag have every write that is
  // kMaxSettlementLag older than `time`, with its contacts: on all shards, or on that of `vessel`.
  bool is_settled(ClusterTime time) const;
  bool is_settled(VesselId vessel, ClusterTime time) const;
  // The newest barrier that has passed on the current feeds of all shards.
  uint64_t get_passed_barrier_id() const;

  // Both versions of every two-vessel write with a lower pair time have been reported, except
  // those of hidden vessels, which no view may hold.
  ClusterTime get_low_watermark() const { return low_watermark_.get_time(); }
  bool has_hidden_vessels() const { return low_watermark_.has_hidden_vessels(); }
  bool is_hidden(VesselId vessel) const { return low_watermark_.is_hidden(vessel); }
  // Notifies `waiter` when the low watermark advances, and asks for prompt progress up to
  // `pair_time`.
  void await_low_watermark(ClusterTime pair_time, Waiter& waiter);
  // No reported entry, and so no write acknowledged before a passed barrier, is later.
  ClusterTime get_max_log_time() const { return max_log_time_; }

 private:
  struct ShardState {
    Feed* feed = nullptr;
    ClusterTime log_time;
    // The next feed resumes from here.
    ClusterTime resume_timestamp;
    ClusterTime non_lagging_resume_timestamp;
    // Ahead of `log_time` while updates wait in the feed's input.
    ClusterTime arrived_log_time;
    // The last two distinct moments at which that advanced, the earlier one first.
    std::array<MonotonicTime, 2> advanced_at;
    // The number of consecutive checks at which the shard lagged although it had a leader.
    int lag_count = 0;
    // The number of consecutive checks at which only other shards had a leader.
    int leaderless_count = 0;
    // When the shard last got a feed after having none. Its lag at that time is not that feed's.
    MonotonicTime assigned_at;
    MonotonicTime avoid_until;
    // The node that has shed the shard, until it takes it back. May be zero.
    NodeId shedding_node;
    MonotonicTime route_changed_at;
  };

  void check_feeds();
  void update_excluded_shards();
  void release_lagging_shards();
  void release_loading_shards();
  void release_shed_shards();
  void merge_feeds();
  bool is_return_to_local_machine_due();
  void consolidate_feeds();
  void note_route_change(ShardId shard);
  // Releases `shard`, and avoids its node for a while.
  void abandon_shard(ShardId shard);
  void release_shard(ShardId shard);
  void release_feed(const Feed& feed);
  std::vector<PlannedFeed> make_plan(std::span<const ShardId> shards) const;
  void assign_shards();
  void open_feed(const PlannedFeed& planned);
  // The lowest resume timestamp of the feed's shards.
  ClusterTime get_resume_time(const Feed& feed) const;
  void reopen_subscriptions();
  void update_low_watermark();
  void update_completeness();
  void send_requests();
  void send_request(Feed& feed);

  EventLoop& loop_;
  PeerNetwork& network_;
  const Router& router_;
  const ClusterClock& clock_;
  Observer& observer_;
  FeedPreferences preferences_;
  std::vector<ShardState> shards_;
  size_t unassigned_shard_count_;
  std::map<uint64_t, Feed> feeds_;
  uint64_t last_feed_id_ = 0;
  const uint32_t max_window_bytes_;
  bool is_current_ = false;
  bool is_complete_ = false;
  // Unless a report arrives.
  ClusterTime complete_until_;
  ClusterTime min_non_lagging_resume_timestamp_;
  LowWatermark low_watermark_;
  ClusterTime awaited_pair_time_;
  ClusterTime max_log_time_;
  Signal low_watermark_signal_;
  MonotonicTime next_lag_move_;
  // The next consolidation waits for its delay from this time. Empty if none is needed.
  std::optional<MonotonicTime> unconsolidated_since_;
  // The shards that a remote node feeds although this machine could, and when their number changed.
  size_t returnable_shard_count_ = 0;
  MonotonicTime returnable_changed_at_;
  // The requests of a lone landing.
  static constexpr int kSendBurst = 6;
  boost::circular_buffer<MonotonicTime> send_times_{kSendBurst};
  Timer send_timer_;
  Timer check_timer_;
  Timer assignment_timer_;
  Timer reopen_timer_;
  TaskScope scope_;
};

}  // namespace subspace
