#include "scene/served_feed.h"

#include <algorithm>
#include <optional>

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

// About 300 MiB. The players that fit on a gateway need a fraction of it.
constexpr size_t kMaxSubscriptionCount = size_t{1} << 20;
constexpr Duration kBarrierRetryDelay = 50ms;

}  // namespace

ServedFeed::ServedFeed(FeedServerContext& context, Endpoint gateway, uint64_t feed_id,
                       std::vector<ShardId> shards, ClusterTime resume_time)
    : context_(context),
      shards_(shards),
      barriers_(1),
      resume_time_(resume_time),
      output_(context, gateway, feed_id, [this] { flush_output(); }),
      members_(context, shards_, output_),
      subscriptions_(context, shards_, output_, members_),
      loader_(context, output_, members_, subscriptions_,
              [this](const Status& status) { abandon_all_shards(status); }),
      progress_timer_(context.loop, [this] { report_progress(); }),
      barrier_timer_(context.loop, [this] { start_read_barrier(); }),
      scope_(context.loop) {
  std::ranges::sort(shards_);
  for (const ShardId shard : shards) {
    if (context.replicas.find_replica(shard) == nullptr) abandon_shard(shard);
  }
}

bool ServedFeed::handle_request(const internal::FeedRequest& request) {
  for (const uint32_t shard : request.closed_shards()) std::erase(shards_, ShardId(shard));
  if (subscriptions_.get_size() > kMaxSubscriptionCount) {
    abandon_all_shards(absl::ResourceExhaustedError(
        fmt::format("{} subscriptions exceed the limit of {}", subscriptions_.get_size(),
                    kMaxSubscriptionCount)));
  }
  if (shards_.empty()) return true;
  for (const internal::OpenSubscription& subscription : request.opened_subscriptions()) {
    if (!loader_.open_subscription(subscription)) return false;
  }
  for (const uint64_t id : request.closed_subscription_ids()) subscriptions_.close_subscription(id);
  for (const internal::Fetch& fetch : request.fetches()) loader_.add_fetch(fetch);
  if (request.has_barrier()) barriers_.push_back(request.barrier());
  if (request.ends_reopening() && state_ == State::kReopening) state_ = State::kCatchingUp;
  // The running barrier may wait for a shard that was closed because its replica has stalled.
  if (request.has_barrier() || request.ends_reopening() || !request.closed_shards().empty())
    start_read_barrier();
  if (request.has_credit()) {
    const bool had_load_credit = output_.has_credit(Lane::kLoads);
    if (!output_.accept_credit(request.credit())) return false;
    members_.schedule_sends();
    if (!had_load_credit) loader_.schedule_slice();
  }
  if (ClusterTime(request.awaited_pair_time()) > awaited_pair_time_) {
    awaited_pair_time_ = ClusterTime(request.awaited_pair_time());
    output_.request_flush();
  }
  return true;
}

void ServedFeed::on_entry_applied() {
  if (sent_resolved_time_ <= awaited_pair_time_) output_.request_batched_flush();
}

void ServedFeed::abandon_shard(ShardId shard) {
  if (std::erase(shards_, shard) == 0) return;
  SUBSPACE_COUNT_PATH("feed_shard_abandoned");
  output_.send_lost_shard(shard);
}

void ServedFeed::start_serving() {
  members_.start_reports(get_log_time(), get_matched_time());
  const bool can_resume = context_.matcher.get_log().is_complete_from(resume_time_) &&
                          std::ranges::all_of(shards_, [this](ShardId shard) {
                            return context_.replicas.was_open_before(shard, resume_time_);
                          });
  if (can_resume) {
    SUBSPACE_COUNT_PATH("feed_resumed");
    members_.resume_members(context_.matcher.list_written_vessels(resume_time_));
  } else {
    output_.get_update().mutable_missed_writes()->set_affects_all_vessels(true);
  }
  loader_.start_loading(can_resume ? std::optional(resume_time_) : std::nullopt);
  progress_timer_.start_periodic(lag::kReportInterval);
}

void ServedFeed::start_read_barrier() {
  if (shards_.empty() || barriers_.empty() || state_ == State::kReopening) return;
  auto on_done = [this, id = barriers_.back().barrier_id()](bool has_passed) {
    if (barriers_.empty() || barriers_.front().barrier_id() > id) return;
    if (!has_passed) return barrier_timer_.start(kBarrierRetryDelay);
    on_read_barrier_passed(id);
  };
  context_.replicas.pass_read_barrier(shards_, scope_.guard(on_done));
}

void ServedFeed::on_read_barrier_passed(uint64_t barrier_id) {
  if (std::exchange(state_, State::kServing) != State::kServing) start_serving();
  ++context_.statistics.barrier_count;
  report_log_times();
  output_.get_update().set_passed_barrier_id(barrier_id);
  bool has_confirmations = false;
  while (!barriers_.empty() && barriers_.front().barrier_id() <= barrier_id) {
    const internal::FeedBarrier barrier = std::move(barriers_.front());
    barriers_.erase(barriers_.begin());
    has_confirmations |= !barrier.subscription_ids().empty();
    for (const uint64_t id : barrier.subscription_ids())
      loader_.confirm_subscription(id, barrier_id);
  }
  // The first confirmation flushes this too.
  has_confirmations ? output_.request_batched_flush() : output_.request_flush();
}

void ServedFeed::abandon_all_shards(const Status& reason) {
  if (!shards_.empty() && !absl::IsUnavailable(reason))
    log_warning("closing a feed: {}", reason.ToString());
  while (!shards_.empty()) abandon_shard(shards_.back());
}

void ServedFeed::report_progress() {
  if (shards_.empty()) return;
  members_.prepare_report(get_log_time(), get_matched_time());
  output_.get_update().set_resume_timestamp(members_.get_resume_timestamp(kMaxSizeClass).value);
  output_.get_update().set_are_queries_stalled(loader_.check_stalled_queries());
  report_log_times();
  output_.request_flush();
}

ClusterTime ServedFeed::get_log_time() const {
  ClusterTime time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : shards_)
    time = std::min(time, context_.replicas.find_replica(shard)->get_log_time());
  return time;
}

ClusterTime ServedFeed::get_matched_time() const {
  ClusterTime time = get_log_time();
  for (const ShardId shard : shards_)
    time = std::min(time, context_.matcher.find_deferred_log_time(shard).value_or(time));
  return time;
}

// Log times overtake the writes that await credit, so that only the scenes of those writes lag.
void ServedFeed::report_log_times() {
  internal::FeedUpdate& update = output_.get_update();
  update.clear_shards();
  update.clear_log_times();
  update.clear_lagging_scene_ids();
  for (const ShardId shard : shards_) {
    update.add_shards(shard.value);
    update.add_log_times(context_.replicas.find_replica(shard)->get_log_time().value);
  }
  subscriptions_.report_lagging_scenes(get_log_time());
}

void ServedFeed::report_stalled_intents() {
  std::vector<VesselId> vessels;
  ClusterTime time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : shards_) {
    time = std::min(time, context_.replicas.find_replica(shard)->list_stalled_intents(
                              lag::kMaxIntentAge, vessels));
  }
  const bool is_awaited =
      sent_partial_resolved_time_ <= awaited_pair_time_ && sent_partial_resolved_time_ < time;
  if (vessels.empty() || members_.has_unsent_events() || (output_.is_empty() && !is_awaited))
    return;
  sent_partial_resolved_time_ = time;
  output_.get_update().set_partial_resolved_time(time.value);
  std::ranges::sort(vessels);
  if (vessels == sent_stalled_vessels_) return;
  internal::StalledIntents& intents = *output_.get_update().mutable_stalled_intents();
  for (const VesselId vessel : vessels) intents.add_vessel_ids(vessel.value);
  sent_stalled_vessels_ = std::move(vessels);
}

void ServedFeed::flush_output() {
  if (output_.has_overflowed())
    abandon_all_shards(absl::ResourceExhaustedError("the gateway has not applied its backlog"));
  if (state_ != State::kServing || shards_.empty()) return;
  ClusterTime resolved_time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : shards_)
    resolved_time =
        std::min(resolved_time, context_.replicas.find_replica(shard)->get_resolved_time());
  resolved_time = members_.send_events(resolved_time);
  report_stalled_intents();

  const bool is_awaited =
      sent_resolved_time_ <= awaited_pair_time_ && sent_resolved_time_ < resolved_time;
  if (output_.is_empty() && !is_awaited) return;
  output_.get_update().set_resolved_time(resolved_time.value);
  sent_resolved_time_ = resolved_time;
  output_.send_update();
}

}  // namespace subspace
