// When a FeedSet moves a shard to another replica.

#include "view/feeds/feed_set.h"

#include <algorithm>

#include "common/path_counter.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

// A move reopens every scene, so it must not follow from a short stall or feed on its own load.
constexpr int kLagCountBeforeMove = 5;
// For a stall that the replica confirms, and that another replica does not share.
constexpr int kLagCountAfterAnnouncement = 2;
// A replica that lags but advances twice within this time is busy, and a move would add load. Once
// proves nothing: a replica that awaits a snapshot applies its last entries when its link returns,
// and a new feed's first report may be ahead of the previous feed's last.
constexpr Duration kStallTimeout = 1s + lag::kReportInterval;
constexpr Duration kMinAdvanceInterval = lag::kReportInterval * 4 / 5;
constexpr int kLagCountWhileAdvancing = 300;
constexpr Duration kMinAssignmentAge = 1s;
constexpr Duration kMinLagMoveInterval = 3s;
constexpr Duration kAvoidDuration = 10s;
static_assert(lag::kMaxFeedLag + kLagCountBeforeMove * lag::kFeedCheckInterval +
                  kMinLagMoveInterval <
              lag::kMaxFeedMoveDelay);

// With few scenes, replacing the feeds costs nothing. Otherwise it waits until routes are stable.
constexpr size_t kCheapSceneCount = 64;
constexpr Duration kCheapConsolidationDelay = 1s;
constexpr Duration kConsolidationDelay = 15s;
constexpr Duration kLocalReturnDelay = 2s;
// A merge reopens every scene, so those of one node are at least this far apart.
constexpr Milliseconds kMinMergeAge = 5s;

size_t count_lagging_replicas(const Router& router, ShardId shard) {
  return std::ranges::count_if(router.get_serving_nodes(shard),
                               [&](NodeId node) { return router.is_lagging(shard, node); });
}

// A follower may reach a leader that this node does not.
bool has_leader(const Router& router, ShardId shard) {
  return router.find_leader(shard) ||
         count_lagging_replicas(router, shard) < router.get_serving_nodes(shard).size();
}

bool has_better_replica(const Router& router, ShardId shard, NodeId node) {
  return router.is_lagging(shard, node) &&
         count_lagging_replicas(router, shard) < router.get_serving_nodes(shard).size();
}

}  // namespace

bool FeedSet::record_arrival(const Feed& feed, const internal::FeedUpdate& update) {
  if (update.shards_size() != update.log_times_size()) return false;
  const MonotonicTime now = update.shards().empty() ? MonotonicTime() : loop_.get_time();
  for (int index = 0; index < update.shards_size(); ++index) {
    if (update.shards(index) >= shards_.size()) return false;
    ShardState& shard = shards_[update.shards(index)];
    const ClusterTime log_time(update.log_times(index));
    if (shard.feed == &feed && std::exchange(shard.arrived_log_time, log_time) < log_time &&
        now - shard.advanced_at[1] >= kMinAdvanceInterval)
      shard.advanced_at = {shard.advanced_at[1], now};
  }
  return true;
}

// A gateway that reaches no leader excludes nothing more, so its views keep their vessels.
void FeedSet::update_excluded_shards() {
  bool has_any_leader = false;
  for (size_t index = 0; index < shards_.size(); ++index) {
    const ShardId shard(index);
    if (!has_leader(router_, shard)) continue;
    has_any_leader = true;
    if (!low_watermark_.is_excluded(shard)) continue;
    low_watermark_.set_excluded(shard, false);
    ++unassigned_shard_count_;
  }
  bool has_excluded_shard = false;
  for (size_t index = 0; index < shards_.size(); ++index) {
    const ShardId shard(index);
    ShardState& state = shards_[index];
    if (low_watermark_.is_excluded(shard)) continue;
    const bool is_leaderless = has_any_leader && !has_leader(router_, shard);
    state.leaderless_count = is_leaderless ? state.leaderless_count + 1 : 0;
    if (state.leaderless_count < lag::kOutageTimeout / lag::kFeedCheckInterval) continue;
    SUBSPACE_COUNT_PATH("feed_shard_excluded");
    if (state.feed != nullptr) release_shard(shard);
    --unassigned_shard_count_;
    low_watermark_.set_excluded(shard, true);
    // The scenes that load from now on lack its vessels, so its next feed must not resume.
    state.resume_timestamp = ClusterTime();
    has_excluded_shard = true;
  }
  if (!has_excluded_shard) return;
  update_low_watermark();
  observer_.on_shards_excluded();
}

void FeedSet::release_lagging_shards() {
  const MonotonicTime now = loop_.get_time();
  const ClusterTime min_log_time = clock_.get_time() - lag::kMaxFeedLag;
  const auto is_stalled = [&](const ShardState& shard) {
    return now - shard.advanced_at[0] >= kStallTimeout;
  };
  const auto is_movable = [&](size_t index) {
    const ShardState& shard = shards_[index];
    return shard.lag_count > (is_stalled(shard) ? 0 : kLagCountWhileAdvancing) &&
           now - shard.assigned_at >= kMinAssignmentAge;
  };
  bool is_move_due = false;
  for (size_t index = 0; index < shards_.size(); ++index) {
    ShardState& shard = shards_[index];
    if (now >= shard.avoid_until) preferences_.avoided_nodes[index] = NodeId();
    // Without a leader every replica lags, unless it is only this node that cannot reach it. Nor
    // is it the replica's fault if its feed waits for this gateway.
    const bool is_lagging =
        shard.feed && shard.arrived_log_time < min_log_time && !shard.feed->reopening_ids &&
        !shard.feed->input.is_full() &&
        (router_.find_leader(ShardId(index)) || shard.feed->node == preferences_.local_node);
    shard.lag_count = is_lagging ? shard.lag_count + 1 : 0;
    if (!is_movable(index)) continue;
    const bool is_confirmed =
        is_stalled(shard) && has_better_replica(router_, ShardId(index), shard.feed->node);
    // The shards of one node stall a few checks apart, so the first must not postpone the others.
    is_move_due |= is_confirmed ? shard.lag_count >= kLagCountAfterAnnouncement
                                : shard.lag_count >= kLagCountBeforeMove && now >= next_lag_move_;
  }
  if (!is_move_due) return;

  next_lag_move_ = now + kMinLagMoveInterval;
  for (size_t index = 0; index < shards_.size(); ++index) {
    ShardState& shard = shards_[index];
    const auto is_other_node = [&](NodeId node) { return node != shard.feed->node; };
    if (!is_movable(index) ||
        std::ranges::none_of(router_.get_serving_nodes(ShardId(index)), is_other_node)) {
      continue;
    }
    SUBSPACE_COUNT_PATH("feed_shard_moved_for_lag");
    abandon_shard(ShardId(index));
  }
}

// Shards return as promptly as they leave, because a node adjusts its shed level by the result.
void FeedSet::release_shed_shards() {
  for (size_t index = 0; index < shards_.size(); ++index) {
    const ShardId shard(index);
    ShardState& state = shards_[index];
    if (state.feed == nullptr) continue;
    const std::span<const NodeId> nodes = router_.get_serving_nodes(shard);
    const auto is_usable = [&](NodeId node) {
      return !is_shed_by(router_, preferences_, node) && !router_.is_lagging(shard, node);
    };
    if (state.feed->node == state.shedding_node) state.shedding_node = NodeId();
    const bool is_leaving = is_shed_by(router_, preferences_, state.feed->node) &&
                            std::ranges::any_of(nodes, is_usable);
    const bool is_returning =
        std::ranges::count(nodes, state.shedding_node) != 0 &&
        get_feed_penalty(router_, preferences_, shard, state.shedding_node) == 0;
    // A feed that has not finished its last move would start those queries again.
    if (!(is_leaving || is_returning) || observer_.is_reloading(state.feed->id)) continue;
    SUBSPACE_COUNT_PATH("feed_shard_shed");
    state.shedding_node = is_leaving ? state.feed->node : NodeId();
    release_shard(shard);
  }
}

// A replica that loads its orbit index announces a lag, although its log time is current.
void FeedSet::release_loading_shards() {
  for (size_t index = 0; index < shards_.size(); ++index) {
    const Feed* feed = shards_[index].feed;
    if (feed && feed->are_queries_stalled &&
        has_better_replica(router_, ShardId(index), feed->node))
      abandon_shard(ShardId(index));
  }
  for (auto& [id, feed] : feeds_) feed.are_queries_stalled = false;
}

// Shards that become available or move one by one each get a feed of their own, and a node queries
// every scene once per feed. Merging moves no shard, so it need not wait for stable routes.
void FeedSet::merge_feeds() {
  std::map<Endpoint, std::vector<const Feed*>> feeds_by_server;
  for (const auto& [id, feed] : feeds_) feeds_by_server[feed.get_server()].push_back(&feed);
  for (auto& [server, feeds] : feeds_by_server) {
    if (feeds.size() < 2) continue;
    ClusterTime resume_time = clock_.get_time();
    for (const Feed* feed : feeds) resume_time = std::min(resume_time, get_resume_time(*feed));
    // The merged feed must be able to resume, or it would query every scene again.
    if (clock_.get_time() - resume_time > lag::kMatchLogRetention / 2) continue;
    std::erase_if(feeds, [&](const Feed* feed) {
      return resume_time < feed->opening_time + kMinMergeAge || observer_.is_reloading(feed->id);
    });
    if (feeds.size() < 2) continue;
    SUBSPACE_COUNT_PATH("feeds_merged");
    PlannedFeed merged{.node = server.node, .loop = server.loop};
    for (const Feed* feed : feeds) {
      std::ranges::copy(feed->shards, std::back_inserter(merged.shards));
      release_feed(*feed);
    }
    std::ranges::sort(merged.shards);
    open_feed(merged);
  }
}

// A restarted machine's gateways gain players at once, and each of their scenes would burden the
// nodes that already serve all other players.
bool FeedSet::is_return_to_local_machine_due() {
  size_t shard_count = 0;
  for (size_t index = 0; index < shards_.size(); ++index) {
    const auto is_local_source = [&](NodeId node) {
      return router_.is_on_local_machine(node) &&
             get_feed_penalty(router_, preferences_, ShardId(index), node) == 0;
    };
    shard_count += shards_[index].feed && !router_.is_on_local_machine(shards_[index].feed->node) &&
                   std::ranges::any_of(router_.get_serving_nodes(ShardId(index)), is_local_source);
  }
  const MonotonicTime now = loop_.get_time();
  if (std::exchange(returnable_shard_count_, shard_count) != shard_count)
    returnable_changed_at_ = now;
  const Duration jitter(preferences_.seed % kLocalReturnDelay.count());
  return shard_count > 0 && now - returnable_changed_at_ >= kLocalReturnDelay + jitter;
}

void FeedSet::consolidate_feeds() {
  const bool is_cheap = observer_.get_scene_count() <= kCheapSceneCount;
  // The jitter keeps gateways from reloading at the same moment.
  const Duration jitter(preferences_.seed % kConsolidationDelay.count());
  const Duration delay = is_cheap ? kCheapConsolidationDelay : kConsolidationDelay + jitter;
  const MonotonicTime now = loop_.get_time();
  const bool is_return_due = is_return_to_local_machine_due();
  if (now - *unconsolidated_since_ < delay && !is_return_due) return;
  returnable_shard_count_ = 0;

  // In a large cluster some route is always changing, so each feed waits only for its own shards.
  unconsolidated_since_.reset();
  const auto repeat_from = [this](MonotonicTime time) {
    unconsolidated_since_ = std::min(unconsolidated_since_.value_or(time), time);
  };
  std::vector<const Feed*> stable_feeds;
  std::vector<ShardId> stable_shards;
  for (const auto& [id, feed] : feeds_) {
    // A second move would repeat the queries of an unfinished one.
    MonotonicTime changed_at = observer_.is_reloading(id) ? now : MonotonicTime::min();
    for (const ShardId shard : feed.shards) {
      changed_at = std::max(changed_at, shards_[shard.value].route_changed_at);
      // The plan omits lagging and avoided replicas, and no listener is told when they recover.
      if (count_lagging_replicas(router_, shard) > 0 ||
          preferences_.avoided_nodes[shard.value] != NodeId())
        repeat_from(now);
    }
    if (changed_at > now - delay && !is_return_due) {
      repeat_from(changed_at);
    } else {
      stable_feeds.push_back(&feed);
      std::ranges::copy(feed.shards, std::back_inserter(stable_shards));
    }
  }
  std::ranges::sort(stable_shards);
  std::vector<PlannedFeed> plan = make_plan(stable_shards);
  for (const Feed* feed : stable_feeds) {
    if (std::erase(plan, PlannedFeed{feed->node, feed->shards, feed->loop}) == 0)
      release_feed(*feed);
  }
  for (const PlannedFeed& planned : plan) open_feed(planned);
}

void FeedSet::note_route_change(ShardId shard) {
  shards_[shard.value].route_changed_at = loop_.get_time();
  if (!unconsolidated_since_) unconsolidated_since_ = loop_.get_time();
}

void FeedSet::abandon_shard(ShardId shard) {
  ShardState& state = shards_[shard.value];
  preferences_.avoided_nodes[shard.value] = state.feed->node;
  state.avoid_until = loop_.get_time() + kAvoidDuration;
  // No route changes when the replica recovers, and the shard should return to it.
  note_route_change(shard);
  release_shard(shard);
}

}  // namespace subspace
