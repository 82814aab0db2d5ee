#include "view/feeds/feed_set.h"

#include <algorithm>

#include "common/path_counter.h"
#include "common/time_slice.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

constexpr Duration kReopenPollInterval = 2ms;
// Replicas that leave together get one new feed, and the routes have changed by then.
constexpr Duration kAssignmentDelay = 25ms;
constexpr size_t kReopenedSubscriptionsPerStep = 16;

}  // namespace

FeedSet::FeedSet(EventLoop& loop, PeerNetwork& network, Router& router, const ClusterClock& clock,
                 uint32_t shard_count, uint32_t max_window_bytes, Observer& observer)
    : loop_(loop),
      network_(network),
      router_(router),
      clock_(clock),
      observer_(observer),
      preferences_{network.get_local_node(), loop.generate_random(),
                   std::vector<NodeId>(shard_count)},
      shards_(shard_count),
      unassigned_shard_count_(shard_count),
      max_window_bytes_(max_window_bytes),
      low_watermark_(shard_count),
      unconsolidated_since_(loop.get_time()),
      send_timer_(loop, [this] { send_requests(); }),
      check_timer_(loop, [this] { check_feeds(); }),
      assignment_timer_(loop, [this] { assign_shards(); }),
      reopen_timer_(
          loop, [this] { reopen_subscriptions(); }, SchedulingClass::kLanding),
      scope_(loop) {
  router.add_listener(scope_.guard([this](ShardId shard) {
    if (shard.value < shards_.size()) note_route_change(shard);
  }));
  check_timer_.start_periodic(lag::kFeedCheckInterval);
}

Feed* FeedSet::find_feed(uint64_t feed_id) {
  const auto found = feeds_.find(feed_id);
  return found == feeds_.end() ? nullptr : &found->second;
}

bool FeedSet::is_busy() const {
  return send_times_.full() &&
         loop_.get_time() - send_times_.front() < 2 * kSendBurst * lag::kFeedRequestInterval;
}

internal::FeedRequest& FeedSet::get_request(Feed& feed) {
  if (!send_timer_.is_running()) {
    send_timer_.start(is_busy()
                          ? lag::kFeedRequestInterval -
                                Milliseconds(clock_.get_time().value) % lag::kFeedRequestInterval
                          : 0ms);
  }
  return *feed.unsent.mutable_feed();
}

void FeedSet::apply_progress(Feed& feed, const internal::FeedUpdate& update) {
  for (int index = 0; index < update.shards_size(); ++index) {
    ShardState& shard = shards_[update.shards(index)];
    if (shard.feed != &feed) continue;
    shard.log_time = ClusterTime(update.log_times(index));
    shard.non_lagging_resume_timestamp = ClusterTime(update.non_lagging_resume_timestamp());
    max_log_time_ = std::max(max_log_time_, shard.log_time);
  }
  for (const ShardId shard : feed.shards) {
    ShardState& state = shards_[shard.value];
    state.resume_timestamp =
        std::max(state.resume_timestamp, ClusterTime(update.resume_timestamp()));
  }
  if (update.has_stalled_intents()) {
    feed.stalled_vessels.clear();
    for (const uint64_t id : update.stalled_intents().vessel_ids())
      feed.stalled_vessels.emplace_back(id);
  }
  low_watermark_.add_progress(feed.shards,
                              {ClusterTime(update.resolved_time()),
                               ClusterTime(update.partial_resolved_time()), feed.stalled_vessels});
  update_low_watermark();
  feed.are_queries_stalled |= update.are_queries_stalled();
  feed.passed_barrier_id = std::max(feed.passed_barrier_id, update.passed_barrier_id());
  if (!update.shards().empty()) update_completeness();
  if (!feed.input.is_credit_due()) return;
  feed.unsent.mutable_feed();
  send_request(feed);
}

void FeedSet::update_low_watermark() {
  const ClusterTime previous_time = low_watermark_.get_time();
  if (const LowWatermark::Changes changes = low_watermark_.update_time(); !changes.is_empty()) {
    observer_.on_visibility_changed(changes);
    update_completeness();
  }
  if (low_watermark_.get_time() != previous_time) low_watermark_signal_.notify_all();
}

void FeedSet::on_shard_lost(NodeId sender, const internal::LostShard& lost) {
  const Feed* feed = find_feed(lost.feed_id());
  if (feed == nullptr || feed->node != sender ||
      !std::ranges::binary_search(feed->shards, ShardId(lost.shard())))
    return;
  abandon_shard(ShardId(lost.shard()));
  if (!assignment_timer_.is_running()) assignment_timer_.start(kAssignmentDelay);
}

void FeedSet::abandon_feed(const Feed& feed) {
  for (const ShardId shard : std::vector(feed.shards)) abandon_shard(shard);
}

void FeedSet::on_link_down(NodeId node) {
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    const Feed& feed = (next++)->second;
    if (feed.node != node) continue;
    SUBSPACE_COUNT_PATH("feed_lost_with_link");
    release_feed(feed);
    assignment_timer_.start(kAssignmentDelay);
  }
}

uint64_t FeedSet::get_passed_barrier_id() const {
  if (!covers_all_shards()) return 0;
  uint64_t barrier_id = std::numeric_limits<uint64_t>::max();
  for (const auto& [id, feed] : feeds_) barrier_id = std::min(barrier_id, feed.passed_barrier_id);
  return barrier_id;
}

void FeedSet::await_low_watermark(ClusterTime pair_time, Waiter& waiter) {
  low_watermark_signal_.add_waiter(waiter);
  if (pair_time <= awaited_pair_time_) return;
  awaited_pair_time_ = pair_time;
  for (auto& [id, feed] : feeds_) get_request(feed).set_awaited_pair_time(pair_time.value);
}

void FeedSet::check_feeds() {
  update_excluded_shards();
  release_lagging_shards();
  release_loading_shards();
  release_shed_shards();
  if (!covers_all_shards()) {
    assign_shards();
  } else if (is_complete_) {
    if (unconsolidated_since_) consolidate_feeds();
    merge_feeds();
  }
  update_completeness();
}

void FeedSet::release_shard(ShardId shard) {
  Feed& feed = *std::exchange(shards_[shard.value].feed, nullptr);
  ++unassigned_shard_count_;
  std::erase(feed.shards, shard);
  get_request(feed).add_closed_shards(shard.value);
  observer_.on_shard_released(feed.id);
  if (!feed.shards.empty()) return;
  const uint64_t feed_id = feed.id;
  send_request(feed);
  feeds_.erase(feed_id);
  observer_.on_feed_closed(feed_id);
}

void FeedSet::release_feed(const Feed& feed) {
  for (const ShardId shard : std::vector(feed.shards)) release_shard(shard);
}

std::vector<PlannedFeed> FeedSet::make_plan(std::span<const ShardId> shards) const {
  return split_by_scene_loop(network_, shards_.size(), plan_feeds(router_, shards, preferences_));
}

void FeedSet::assign_shards() {
  std::vector<ShardId> unassigned;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (shards_[index].feed != nullptr || low_watermark_.is_excluded(ShardId(index))) continue;
    unassigned.emplace_back(index);
    shards_[index].assigned_at = loop_.get_time();
  }
  for (const PlannedFeed& planned : make_plan(unassigned)) {
    open_feed(planned);
  }
}

void FeedSet::open_feed(const PlannedFeed& planned) {
  if (!network_.is_link_up(planned.node)) return;
  const uint64_t id = ++last_feed_id_;
  Feed& feed = feeds_
                   .emplace(id, Feed{id, planned.node, planned.loop, planned.shards,
                                     FeedInput(max_window_bytes_)})
                   .first->second;
  feed.opening_time = clock_.get_time();
  internal::FeedRequest& request = get_request(feed);
  request.set_awaited_pair_time(awaited_pair_time_.value);
  for (const ShardId shard : feed.shards) {
    shards_[shard.value].feed = &feed;
    request.add_opened_shards(shard.value);
  }
  *request.mutable_credit() = feed.input.take_credit();
  request.set_resume_time(get_resume_time(feed).value);
  unassigned_shard_count_ -= feed.shards.size();
  feed.reopening_ids.emplace();
  observer_.on_feed_opened(feed);
  reopen_timer_.start(0ms);
}

ClusterTime FeedSet::get_resume_time(const Feed& feed) const {
  ClusterTime time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : feed.shards)
    time = std::min(time, shards_[shard.value].resume_timestamp);
  return time;
}

void FeedSet::reopen_subscriptions() {
  const TimeSlice slice(loop_);
  for (auto& [id, feed] : feeds_) {
    if (!feed.reopening_ids) continue;
    if (network_.is_congested(feed.get_server())) {
      reopen_timer_.start(kReopenPollInterval);
      continue;
    }
    std::vector<uint64_t>& ids = *feed.reopening_ids;
    for (size_t count = 1; !ids.empty(); ++count) {
      observer_.reopen_subscription(feed, ids.back());
      ids.pop_back();
      if (count % kReopenedSubscriptionsPerStep == 0 && slice.has_expired()) break;
    }
    if (ids.empty()) {
      feed.reopening_ids.reset();
      get_request(feed).set_ends_reopening(true);
    }
    // Small requests also keep the data node's tasks short.
    send_request(feed);
    if (feed.reopening_ids) return reopen_timer_.start(0ms);
  }
}

bool FeedSet::is_settled(ClusterTime time) const {
  return time <= min_non_lagging_resume_timestamp_ + lag::kMaxSettlementLag;
}

bool FeedSet::is_settled(VesselId vessel, ClusterTime time) const {
  const ShardId shard = get_vessel_shard(vessel);
  return time <= shards_[shard.value].non_lagging_resume_timestamp + lag::kMaxSettlementLag ||
         low_watermark_.is_excluded(shard);
}

void FeedSet::update_completeness() {
  ClusterTime min_log_time(std::numeric_limits<int64_t>::max());
  min_non_lagging_resume_timestamp_ = min_log_time;
  for (size_t index = 0; index < shards_.size(); ++index) {
    if (low_watermark_.is_excluded(ShardId(index))) continue;
    min_log_time = std::min(min_log_time, shards_[index].log_time);
    min_non_lagging_resume_timestamp_ =
        std::min(min_non_lagging_resume_timestamp_, shards_[index].non_lagging_resume_timestamp);
  }
  complete_until_ = std::min(min_log_time + lag::kMaxFeedLag,
                             min_non_lagging_resume_timestamp_ + lag::kMaxSettlementLag);
  const bool is_current =
      covers_all_shards() && min_log_time > ClusterTime() && clock_.get_time() <= complete_until_;
  const bool is_complete = is_current && !has_hidden_vessels();
  if (is_current == is_current_ && is_complete == is_complete_) return;
  is_current_ = is_current;
  is_complete_ = is_complete;
  observer_.on_completeness_changed();
}

void FeedSet::send_requests() {
  send_times_.push_back(loop_.get_time());
  for (auto& [id, feed] : feeds_) send_request(feed);
}

void FeedSet::send_request(Feed& feed) {
  if (!feed.unsent.has_feed()) return;
  feed.unsent.mutable_feed()->set_feed_id(feed.id);
  if (feed.input.has_credit())
    *feed.unsent.mutable_feed()->mutable_credit() = feed.input.take_credit();
  network_.send(feed.get_server(), Service::kFeedServer, feed.unsent);
  feed.unsent.Clear();
}

}  // namespace subspace
