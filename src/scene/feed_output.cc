#include "scene/feed_output.h"

namespace subspace {
namespace {

constexpr Duration kBatchDelay = 15ms;
constexpr size_t kMaxUpdateBytes = size_t{256} << 10;
constexpr size_t kCongestionBytes = size_t{2} << 20;

}  // namespace

FeedOutput::FeedOutput(FeedServerContext& context, NodeId gateway, uint64_t feed_id,
                       Task on_flush_due)
    : context_(context),
      gateway_(gateway),
      feed_id_(feed_id),
      on_flush_due_(std::move(on_flush_due)),
      batch_timer_(context.loop, [this] { on_flush_due_(); }),
      scope_(context.loop) {}

internal::FeedUpdate& FeedOutput::get_update() {
  if (is_empty()) message_.add_updates()->set_feed_id(feed_id_);
  return *message_.mutable_updates(0);
}

internal::VersionRun& FeedOutput::add_run(internal::VersionRun::Cause cause, VesselId vessel,
                                          UniverseTime time, std::span<const VersionPtr> versions) {
  if (version_bytes_ > kMaxUpdateBytes) send();
  internal::VersionRun& run = *get_update().add_runs();
  run.set_cause(cause);
  run.set_vessel_id(vessel.value);
  run.set_time(time.value);
  for (const VersionPtr& version : versions) {
    version_bytes_ += context_.encoder.encode(*version, *run.add_versions());
  }
  context_.statistics.sent_version_count += versions.size();
  return run;
}

void FeedOutput::request_flush() {
  if (std::exchange(is_flush_posted_, true)) return;
  scope_.post([this] {
    is_flush_posted_ = false;
    batch_timer_.stop();
    on_flush_due_();
  });
}

void FeedOutput::request_batched_flush() {
  // A local send is free, and lets a pilot's own version share the frame of its acknowledgement.
  if (gateway_ == context_.network.get_local_node()) return request_flush();
  if (!batch_timer_.is_running()) batch_timer_.start(kBatchDelay);
}

bool FeedOutput::is_congested() const {
  return context_.network.get_queued_bytes(gateway_) > kCongestionBytes;
}

void FeedOutput::send() {
  if (is_empty()) return;
  context_.network.send(gateway_, Service::kFeedClient, message_);
  message_.Clear();
  version_bytes_ = 0;
}

}  // namespace subspace
