#include "scene/served_feed.h"

#include <algorithm>

#include "common/log.h"
#include "common/path_counter.h"

namespace subspace {
namespace {

// A correction waits for up to two of these.
constexpr Duration kProgressInterval = 250ms;
constexpr Duration kBarrierRetryDelay = 50ms;

}  // namespace

ServedFeed::ServedFeed(FeedServerContext& context, NodeId gateway, uint64_t feed_id,
                       std::vector<ShardId> shards)
    : context_(context),
      shards_(shards),
      barrier_(std::in_place),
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
  if (!std::exchange(is_current_, true)) {
    subscriptions_.start_loading();
    progress_timer_.start_periodic(kProgressInterval);
  }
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
  are_log_times_due_ = true;
  flush_output();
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
