#include "view/feeds/feed_intake.h"

#include <algorithm>

#include "common/log.h"
#include "common/time_slice.h"

namespace subspace {
namespace {

constexpr size_t kRunsPerStep = 24;
constexpr size_t kMaxSpareUpdateCount = 8;

}  // namespace

FeedIntake::FeedIntake(EventLoop& loop, FeedSet& feeds, VesselCache& cache,
                       Subscriptions& subscriptions, BarrierBatcher& barriers)
    : loop_(loop),
      feeds_(feeds),
      cache_(cache),
      subscriptions_(subscriptions),
      barriers_(barriers),
      slice_timer_(loop, [this] { run_slice(); }, SchedulingClass::kFeed) {}

bool FeedIntake::accept_update(NodeId sender, internal::FeedUpdate& update) {
  Feed* feed = feeds_.find_feed(update.feed_id());
  if (feed == nullptr || feed->node != sender) return true;
  if (update.confirmed_subscription_ids_size() != update.confirmed_barrier_ids_size() ||
      !feeds_.record_arrival(*feed, update))
    return false;
  if (spare_updates_.empty()) spare_updates_.push_back(std::make_unique<internal::FeedUpdate>());
  spare_updates_.back()->Swap(&update);
  const bool was_idle = feed->input.is_empty();
  feed->input.push_update(std::move(spare_updates_.back()), loop_.get_time());
  spare_updates_.pop_back();
  // Unless it is behind, one slice of the local feed runs at once, so that a pilot's own version
  // shares the frame of its acknowledgement.
  if (feeds_.is_local(*feed) && was_idle) {
    const TimeSlice slice(loop_);
    for (const uint64_t id = feed->id;
         feed != nullptr && !feed->input.is_empty() && !slice.has_expired();
         feed = feeds_.find_feed(id))
      serve_feed(*feed);
  }
  if (!slice_timer_.is_running() && find_next_feed() != nullptr) slice_timer_.start(0ms);
  return true;
}

void FeedIntake::run_slice() {
  const TimeSlice slice(loop_);
  while (Feed* feed = find_next_feed()) {
    serve_feed(*feed);
    if (slice.has_expired() && find_next_feed() != nullptr) return slice_timer_.start(0ms);
  }
}

void FeedIntake::serve_feed(Feed& feed) {
  last_feed_id_ = feed.id;
  if (run_step(feed)) return;
  log_error("feed {} from node {} has a malformed run", feed.id, feed.node);
  feeds_.abandon_feed(feed);
}

Feed* FeedIntake::find_next_feed() {
  Feed* first = nullptr;
  for (auto& [id, feed] : feeds_.get_feeds()) {
    if (feed.input.is_empty()) continue;
    if (id > last_feed_id_) return &feed;
    if (first == nullptr) first = &feed;
  }
  return first;
}

bool FeedIntake::run_step(Feed& feed) {
  FeedInput::Entry& entry = feed.input.get_first_entry();
  const internal::FeedUpdate& update = *entry.update;
  if (entry.applied_run_bytes == 0 && update.has_missed_writes())
    cache_.invalidate_heads(feed, update.missed_writes());

  ByteReader reader(std::string_view(update.runs()).substr(entry.applied_run_bytes));
  runs_.clear();
  while (!reader.is_empty() && runs_.size() < kRunsPerStep) {
    if (!read_run(reader, runs_.emplace_back())) return false;
  }
  entry.applied_run_bytes = update.runs().size() - reader.get_remainder().size();
  const MonotonicTime now = loop_.get_time();
  if (!subscriptions_.apply_runs(feed, runs_, now)) return false;
  if (reader.is_empty()) finish_update(feed, now);
  return true;
}

void FeedIntake::finish_update(Feed& feed, MonotonicTime now) {
  std::unique_ptr<internal::FeedUpdate> update = feed.input.pop_update(now);
  const bool has_loaded = subscriptions_.apply_update(feed, *update);
  feeds_.apply_progress(feed, *update);
  barriers_.apply_confirmations(feed, *update);
  if (has_loaded) barriers_.on_feed_progress();
  if (spare_updates_.size() < kMaxSpareUpdateCount) spare_updates_.push_back(std::move(update));
}

}  // namespace subspace
