#include "scene/stream/feed_output.h"

#include <algorithm>

#include "common/prefetch.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

constexpr size_t kMaxUpdateBytes = size_t{64} << 10;
constexpr size_t kTypicalRunBytes = 128;
// More than all lanes have credit for, so that reports pass while those are exhausted.
constexpr size_t kMaxWindowsInFlight = 8;
constexpr size_t kMaxUpdatesInFlight = 4096;
constexpr size_t kMaxBacklogBytes = size_t{32} << 20;
constexpr Duration kBacklogPollInterval = 2ms;

}  // namespace

FeedOutput::FeedOutput(FeedServerContext& context, Endpoint gateway, uint64_t feed_id,
                       Task on_flush_due)
    : context_(context),
      gateway_(gateway),
      feed_id_(feed_id),
      on_flush_due_(std::move(on_flush_due)),
      batch_timer_(context.loop, [this] { run_flush(); }),
      backlog_timer_(
          context.loop, [this] { send_backlog(); }, SchedulingClass::kFeed),
      scope_(context.loop) {}

bool FeedOutput::accept_credit(const internal::FeedCredit& credit) {
  if (credit.applied_update_count() > in_flight_count_ || credit.window_bytes() == 0) return false;
  window_bytes_ = std::min(credit.window_bytes(), kMaxFeedWindowBytes);
  for (uint32_t count = 0; count < credit.applied_update_count(); ++count) {
    const UnappliedUpdate& update = unapplied_updates_.front();
    for (size_t lane = 0; lane < unapplied_bytes_.size(); ++lane)
      unapplied_bytes_[lane] -= update.run_bytes[lane];
    in_flight_bytes_ -= update.total_run_bytes;
    --in_flight_count_;
    unapplied_updates_.pop_front();
  }
  return true;
}

bool FeedOutput::has_overflowed() const { return backlog_bytes_ > kMaxBacklogBytes; }

internal::FeedUpdate& FeedOutput::get_update() {
  if (message_.updates().empty()) message_.add_updates()->set_feed_id(feed_id_);
  return *message_.mutable_updates(0);
}

void FeedOutput::add_run(Lane lane, const RunHeader& header, std::span<const VersionPtr> versions,
                         bool has_attributes) {
  const size_t start = begin_run();
  append_run(header, versions, has_attributes, runs_);
  end_run(lane, start, versions.size());
}

void FeedOutput::add_difference_run(Lane lane, std::string_view run) {
  const size_t start = begin_run();
  runs_.append(run);
  end_run(lane, start, 1);
}

size_t FeedOutput::begin_run() {
  if (runs_.size() > std::min(kMaxUpdateBytes, context_.congestion_bytes)) send_update();
  return runs_.size();
}

void FeedOutput::end_run(Lane lane, size_t start, size_t version_count) {
  run_bytes_[static_cast<size_t>(lane)] += runs_.size() - start;
  unapplied_bytes_[static_cast<size_t>(lane)] += runs_.size() - start;
  // A node fills many feeds in turn, so the buffer has left the cache since the last send.
  prefetch_bytes(runs_.data() + runs_.size(),
                 std::min(kTypicalRunBytes, runs_.capacity() - runs_.size()));
  context_.statistics.sent_version_count += version_count;
  has_credit(lane) ? request_batched_flush() : request_flush();
}

void FeedOutput::request_flush() {
  if (std::exchange(is_flush_posted_, true)) return;
  scope_.post([this] { run_flush(); });
}

void FeedOutput::request_batched_flush() {
  if (is_flush_posted_ || batch_timer_.is_running()) return;
  // A local send is free, and lets a pilot's own version share the frame of its acknowledgement.
  if (gateway_ == context_.network.get_local_node()) return request_flush();
  batch_timer_.start(lag::kFeedBatchDelay);
}

void FeedOutput::send_update() {
  const bool is_sent = backlog_bytes_ == 0 && can_send();
  UnappliedUpdate& update =
      unapplied_updates_.emplace_back(UnappliedUpdate{std::exchange(run_bytes_, {}), runs_.size()});
  context_.statistics.sent_run_bytes += runs_.size();
  std::string& message_runs = *get_update().mutable_runs();
  message_runs.swap(runs_);
  if (is_sent) {
    context_.network.send(gateway_, Service::kFeedClient, message_);
    ++in_flight_count_;
    in_flight_bytes_ += update.total_run_bytes;
  } else {
    update.encoded = message_.SerializeAsString();
    backlog_bytes_ += update.encoded.size();
    if (!backlog_timer_.is_running()) backlog_timer_.start(kBacklogPollInterval);
  }
  message_runs.swap(runs_);
  runs_.clear();
  message_.Clear();
}

void FeedOutput::send_lost_shard(ShardId shard) {
  internal::FeedClientMessage message;
  message.mutable_lost_shard()->set_feed_id(feed_id_);
  message.mutable_lost_shard()->set_shard(shard.value);
  context_.network.send(gateway_, Service::kFeedClient, message);
}

// The runs that `on_flush_due_` adds must not request another flush.
void FeedOutput::run_flush() {
  is_flush_posted_ = true;
  on_flush_due_();
  is_flush_posted_ = false;
  batch_timer_.stop();
}

bool FeedOutput::can_send() const {
  return in_flight_bytes_ < kMaxWindowsInFlight * window_bytes_ &&
         in_flight_count_ < kMaxUpdatesInFlight && !context_.is_link_busy(gateway_);
}

void FeedOutput::send_backlog() {
  while (backlog_bytes_ > 0 && can_send()) {
    UnappliedUpdate& update = unapplied_updates_[in_flight_count_++];
    in_flight_bytes_ += update.total_run_bytes;
    backlog_bytes_ -= update.encoded.size();
    context_.network.send_bytes(gateway_, Service::kFeedClient, std::exchange(update.encoded, {}));
  }
  if (backlog_bytes_ > 0) backlog_timer_.start(kBacklogPollInterval);
}

}  // namespace subspace
