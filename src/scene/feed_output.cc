#include "scene/feed_output.h"

#include "common/prefetch.h"

namespace subspace {
namespace {

// Just over one replication round, so that a message carries the writes of two.
constexpr Duration kBatchDelay = 10ms;
constexpr size_t kMaxUpdateBytes = size_t{64} << 10;
constexpr size_t kTypicalRunBytes = 320;

}  // namespace

FeedOutput::FeedOutput(FeedServerContext& context, NodeId gateway, uint64_t feed_id,
                       Task on_flush_due)
    : context_(context),
      gateway_(gateway),
      feed_id_(feed_id),
      on_flush_due_(std::move(on_flush_due)),
      batch_timer_(context.loop, [this] { on_flush_due_(); }),
      paced_tasks_(context.loop, [this] { return is_congested(); }),
      scope_(context.loop) {}

internal::FeedUpdate& FeedOutput::get_update() {
  if (message_.updates().empty()) message_.add_updates()->set_feed_id(feed_id_);
  return *message_.mutable_updates(0);
}

void FeedOutput::add_run(const RunHeader& header, std::span<const VersionPtr> versions,
                         bool has_attributes) {
  if (runs_.size() > kMaxUpdateBytes) send();
  append_run(header, versions, has_attributes, runs_);
  // A node fills many feeds in turn, so the buffer has left the cache since the last send.
  prefetch_bytes(runs_.data() + runs_.size(),
                 std::min(kTypicalRunBytes, runs_.capacity() - runs_.size()));
  context_.statistics.sent_version_count += versions.size();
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
  return context_.network.is_congested(gateway_, runs_.size());
}

void FeedOutput::send() {
  if (is_empty()) return;
  std::string& sent_runs = *get_update().mutable_runs();
  sent_runs.swap(runs_);
  context_.network.send(gateway_, Service::kFeedClient, message_);
  sent_runs.swap(runs_);
  runs_.clear();
  message_.Clear();
}

}  // namespace subspace
