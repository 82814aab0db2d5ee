#include "view/tracked_vessels.h"

#include <algorithm>

namespace subspace {
namespace {

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kRetryInterval = 25ms;

}  // namespace

TrackedVessels::TrackedVessels(ViewContext& context, ViewerHost& host, ViewWriter& writer)
    : context_(context),
      host_(host),
      writer_(writer),
      sample_timer_(context.loop, [this] { take_sample(); }) {}

void TrackedVessels::set_vessels(std::span<const VesselId> vessels) {
  std::erase_if(vessels_, [&](const auto& entry) {
    if (std::ranges::find(vessels, entry.first) != vessels.end()) return false;
    writer_.discard_tracked_version(entry.first);
    return true;
  });
  sample_time_ = host_.get_time();
  for (const VesselId vessel : vessels) {
    if (vessels_.contains(vessel)) continue;
    vessels_.try_emplace(vessel, context_.subscriptions.watch_vessel(vessel, *sample_time_),
                         schedule_);
  }
  sample_timer_.start(0ms);
}

void TrackedVessels::take_sample() {
  if (vessels_.empty()) return;
  if (!sample_time_) sample_time_ = host_.get_time();
  CursorSummary summary;
  for (auto& [vessel, tracked] : vessels_) {
    tracked.cursor.advance(context_.cache, *sample_time_, context_.feeds.get_horizon());
    summary.add_cursor(tracked.cursor);
  }
  sample_timer_.start(summary.is_exact ? kSampleInterval : kRetryInterval);
  // During an outage the sample's time would fall behind the cleanup floor.
  if (summary.is_exact || !context_.feeds.is_complete()) sample_time_.reset();
  if (!summary.is_exact) return;

  for (auto& [vessel, tracked] : vessels_) {
    const HeldVersionPtr& version = tracked.cursor.get_version();
    if (!version || version->sequence <= tracked.written_sequence) continue;
    tracked.written_sequence = version->sequence;
    writer_.add_tracked_version(version);
    host_.on_view_output(OutputPriority::kOrdinary);
  }
}

}  // namespace subspace
