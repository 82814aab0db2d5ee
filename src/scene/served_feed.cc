#include "scene/served_feed.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

constexpr Duration kProgressInterval = 250ms;
constexpr int kMaxReportsPerCorrection = 2;
constexpr Duration kBarrierRetryDelay = 50ms;

}  // namespace

ServedFeed::ServedFeed(FeedServerContext& context, NodeId gateway, uint64_t feed_id,
                       std::vector<ShardId> shards, ClusterTime resume_time)
    : context_(context),
      shards_(shards),
      barrier_(std::in_place),
      resume_time_(resume_time),
      output_(context, gateway, feed_id, [this] { flush_output(); }),
      members_(context, output_),
      subscriptions_(context, shards_, output_, members_,
                     [this](const Status& status) { on_read_failed(status); }),
      progress_timer_(context.loop, [this] { report_progress(); }),
      barrier_timer_(context.loop, [this] { start_read_barrier(); }),
      scope_(context.loop) {
  std::ranges::sort(shards_);
  for (const ShardId shard : shards) {
    if (context.replicas.find_replica(shard) == nullptr) abandon_shard(shard);
  }
  start_read_barrier();
}

bool ServedFeed::handle_request(const internal::FeedRequest& request) {
  for (const uint32_t shard : request.closed_shards()) std::erase(shards_, ShardId(shard));
  // The first request reopens every scene of the gateway, and must not delay new landings.
  const bool is_urgent = request.opened_shards().empty();
  for (const internal::OpenSubscription& subscription : request.opened_subscriptions()) {
    if (!subscriptions_.open_subscription(subscription, is_urgent)) return false;
  }
  for (const uint64_t id : request.closed_subscription_ids()) subscriptions_.close_subscription(id);
  for (const internal::Fetch& fetch : request.fetches()) subscriptions_.add_fetch(fetch);
  if (request.has_barrier()) {
    barrier_ = request.barrier();
    start_read_barrier();
  }
  if (ClusterTime(request.awaited_pair_time()) > awaited_pair_time_) {
    awaited_pair_time_ = ClusterTime(request.awaited_pair_time());
    output_.request_flush();
  }
  return true;
}

void ServedFeed::on_version_appended(const VersionPtr& version, ClusterTime log_time) {
  if (is_current_) members_.add_write(version, log_time);
}

void ServedFeed::on_entry_applied() {
  if (sent_resolved_time_ <= awaited_pair_time_) output_.request_batched_flush();
}

void ServedFeed::abandon_shard(ShardId shard) {
  if (std::erase(shards_, shard) == 0) return;
  SUBSPACE_COUNT_PATH("feed_shard_abandoned");
  output_.get_update().add_lost_shards(shard.value);
  output_.send();
}

void ServedFeed::start_serving() {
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
  subscriptions_.start_loading(can_resume ? std::optional(resume_time_) : std::nullopt);
  progress_timer_.start_periodic(kProgressInterval);
}

void ServedFeed::start_read_barrier() {
  if (shards_.empty() || !barrier_) return;
  auto on_done = [this, id = barrier_->barrier_id()](bool has_passed) {
    if (!barrier_ || barrier_->barrier_id() != id) return;
    if (!has_passed) return barrier_timer_.start(kBarrierRetryDelay);
    on_read_barrier_passed(*std::exchange(barrier_, std::nullopt));
  };
  context_.replicas.pass_read_barrier(shards_, scope_.guard(on_done));
}

void ServedFeed::on_read_barrier_passed(const internal::FeedBarrier& barrier) {
  if (!std::exchange(is_current_, true)) start_serving();
  for (const uint64_t id : barrier.subscription_ids()) subscriptions_.send_deferred_writes(id);
  members_.send_urgent_writes();
  output_.get_update().set_passed_barrier_id(barrier.barrier_id());
  ++context_.statistics.barrier_count;
  are_log_times_due_ = true;
  flush_output();
}

void ServedFeed::on_read_failed(const Status& status) {
  if (!absl::IsUnavailable(status)) log_warning("closing a feed: {}", status.ToString());
  while (!shards_.empty()) abandon_shard(shards_.back());
}

void ServedFeed::report_progress() {
  members_.send_corrections();
  report_settled_time();
  are_log_times_due_ = true;
  flush_output();
}

void ServedFeed::report_settled_time() {
  if (--settlement_.remaining_report_count > 0 ||
      !context_.matcher.has_passed_mark(settlement_.matcher_mark))
    return;
  output_.get_update().set_settled_time(settlement_.log_time.value);
  ClusterTime log_time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : shards_)
    log_time = std::min(log_time, context_.replicas.find_replica(shard)->get_log_time());
  settlement_ = {log_time, context_.matcher.get_mark(), kMaxReportsPerCorrection};
}

void ServedFeed::flush_output() {
  if (!is_current_ || shards_.empty()) return;
  members_.send_urgent_writes();

  ClusterTime resolved_time(std::numeric_limits<int64_t>::max());
  for (const ShardId shard : shards_) {
    const ReadableShard& replica = *context_.replicas.find_replica(shard);
    resolved_time = std::min(resolved_time, replica.get_resolved_time());
    if (are_log_times_due_) {
      output_.get_update().add_shards(shard.value);
      output_.get_update().add_log_times(replica.get_log_time().value);
    }
  }
  are_log_times_due_ = false;

  const bool is_awaited =
      sent_resolved_time_ <= awaited_pair_time_ && sent_resolved_time_ < resolved_time;
  if (output_.is_empty() && !is_awaited) return;
  output_.get_update().set_resolved_time(resolved_time.value);
  sent_resolved_time_ = resolved_time;
  output_.send();
}

}  // namespace subspace
