#include "view/vessel_cache.h"

#include <algorithm>

#include "view/vessel_cursor.h"

namespace subspace {
namespace {

using internal::VersionRun;

constexpr Milliseconds kFetchSpan = 4s;
// Viewers in the writer's subspace need a live version at once; any others can fetch it again.
constexpr Duration kLiveRetention = 1s;
constexpr Duration kFetchedRetention = 7s;
constexpr Duration kEvictionInterval = 500ms;

// Empty if the newest version is not known. Zero if the vessel is known to have none.
std::optional<uint64_t> find_head_sequence(const Timeline& timeline) {
  const Timeline::Selection head =
      timeline.select_version(kEndOfTime - 1ms, ClusterTime(kEndOfTime.value));
  if (!head.is_exact) return std::nullopt;
  return head.version != nullptr ? (*head.version)->sequence : 0;
}

}  // namespace

VesselCache::VesselCache(EventLoop& loop, FeedSet& feeds, const SolarSystem& system,
                         ViewStatistics& statistics)
    : loop_(loop),
      feeds_(feeds),
      statistics_(statistics),
      decoder_(system),
      eviction_timer_(loop, [this] { evict_versions(); }) {
  eviction_timer_.start_periodic(kEvictionInterval);
}

HeldVessel& VesselCache::add_membership(VesselId vessel) {
  std::unique_ptr<HeldVessel>& held = vessels_[vessel];
  if (!held) {
    held = std::make_unique<HeldVessel>(HeldVessel{.id = vessel});
    ++statistics_.held_vessel_count;
  }
  ++held->membership_count;
  return *held;
}

void VesselCache::remove_membership(HeldVessel& vessel) {
  if (--vessel.membership_count > 0) return;
  SUBSPACE_CHECK(vessel.cursors.empty());
  --statistics_.held_vessel_count;
  statistics_.held_version_count -= vessel.timeline.get_version_count();
  vessels_.erase(VesselId(vessel.id));
}

bool VesselCache::apply_run(const VersionRun& run) {
  const auto found = vessels_.find(VesselId(run.vessel_id()));
  if (found == vessels_.end()) return true;
  HeldVessel& vessel = *found->second;
  Timeline& timeline = vessel.timeline;

  decoded_.clear();
  for (const internal::EncodedVersion& encoded : run.versions()) {
    decoded_.push_back(decoder_.decode(encoded, vessel.attributes));
    if (!decoded_.back() || decoded_.back()->vessel != vessel.id) return false;
    if (vessel.attributes != decoded_.back()->attributes) {
      vessel.attributes = decoded_.back()->attributes;
    }
  }
  statistics_.received_version_count += decoded_.size();
  statistics_.held_version_count -= timeline.get_version_count();

  const UniverseTime time(run.time());
  if (run.cause() == VersionRun::CAUSE_WRITE) {
    timeline.add_successor(run.first_sequence(), time);
    const bool is_event = !decoded_.empty() && decoded_[0]->is_event;
    if (!decoded_.empty()) {
      timeline.add_head(std::move(decoded_[0]), run.first_sequence(),
                        loop_.get_time() + kLiveRetention);
    }
    for (VesselCursor* cursor : vessel.cursors) cursor->on_write(time, is_event);
  } else if (run.cause() == VersionRun::CAUSE_FETCH || !decoded_.empty()) {
    if (run.cause() == VersionRun::CAUSE_FETCH) {
      std::erase_if(vessel.pending_fetches,
                    [&](TimeInterval fetch) { return fetch.start == time; });
      // The vessel is launched within the fetched interval, so it is absent until then.
      if (!decoded_.empty() && decoded_[0]->stamp > time)
        timeline.add_run({}, decoded_[0]->stamp, {});
    }
    const std::optional<uint64_t> assumed_head = find_head_sequence(timeline);
    timeline.add_run(decoded_, run.has_next_stamp() ? UniverseTime(run.next_stamp()) : kEndOfTime,
                     loop_.get_time() + kFetchedRetention);
    // A run that was sent for a closed subscription may have passed an old version off as the head.
    const bool was_head_stale = assumed_head && assumed_head != find_head_sequence(timeline);
    for (VesselCursor* cursor : vessel.cursors) {
      if (was_head_stale) cursor->on_write(kDistantPast, true);
      cursor->on_gap_filled();
    }
  }

  statistics_.held_version_count += timeline.get_version_count();
  if (timeline.get_version_count() > 1 && !std::exchange(vessel.is_listed_for_eviction, true)) {
    eviction_list_.push_back(vessel.id);
  }
  return true;
}

void VesselCache::fetch_versions(HeldVessel& vessel, UniverseTime start) {
  // A shard's next feed invalidates its vessels, which repeats the request.
  Feed* feed = feeds_.find_feed(vessel.id);
  const auto covers_start = [&](TimeInterval pending) { return pending.contains(start); };
  if (feed == nullptr || std::ranges::any_of(vessel.pending_fetches, covers_start)) return;
  vessel.pending_fetches.push_back({start, start + kFetchSpan});
  internal::Fetch& fetch = *feeds_.get_request(*feed).add_fetches();
  fetch.set_vessel_id(vessel.id.value);
  fetch.set_start_time(start.value);
  fetch.set_end_time((start + kFetchSpan).value);
}

void VesselCache::invalidate_vessels(const Feed& feed) {
  for (auto& [id, vessel] : vessels_) {
    if (feeds_.find_feed(id) != &feed) continue;
    vessel->timeline.invalidate_head();
    vessel->pending_fetches.clear();
    for (VesselCursor* cursor : vessel->cursors) cursor->on_write(kDistantPast, true);
  }
}

void VesselCache::evict_versions() {
  const MonotonicTime now = loop_.get_time();
  std::erase_if(eviction_list_, [&](VesselId id) {
    const auto found = vessels_.find(id);
    if (found == vessels_.end()) return true;
    HeldVessel& vessel = *found->second;
    statistics_.held_version_count -= vessel.timeline.get_version_count();
    vessel.timeline.evict_versions(now);
    statistics_.held_version_count += vessel.timeline.get_version_count();
    vessel.is_listed_for_eviction = vessel.timeline.get_version_count() > 1;
    return !vessel.is_listed_for_eviction;
  });
}

}  // namespace subspace
