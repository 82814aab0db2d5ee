#include "view/cache/vessel_cache.h"

#include <algorithm>

#include "common/path_counter.h"
#include "feed/lag_bounds.h"

namespace subspace {
namespace {

constexpr Milliseconds kFetchSpan = 6s;
constexpr Milliseconds kShortFetchSpan = lag::kFetchLead;
// Viewers in the writer's subspace need a live version at once; any others can fetch it again.
constexpr Duration kLiveRetention = 300ms;
constexpr Duration kFetchedRetention =
    kFetchSpan + lag::kFetchLead + lag::get_tick_interval(lag::kMaxDegradedFarLag);
// Writes evict the versions of their own vessel, so the periodic pass only takes the leftovers.
constexpr Duration kEvictionInterval = 100ms;
constexpr size_t kEvictionSliceCount = 40;

// Empty if the newest version is not known. Zero if the vessel is known to have none.
std::optional<uint64_t> find_head_sequence(const Timeline& timeline) {
  const Timeline::Selection head = timeline.select_version(kEndOfTime - 1ms, kEndOfClusterTime);
  if (!head.is_exact) return std::nullopt;
  return head.version != nullptr ? head.version->sequence : 0;
}

void report_write(HeldVessel& vessel, const ReportedWrite& write) {
  for (auto& [observer, index, is_muted] : vessel.observers) {
    if (!is_muted || write.may_be_event) is_muted = observer->on_write(index, write);
  }
}

void report_missed_writes(HeldVessel& vessel) { report_write(vessel, {kDistantPast}); }

void invalidate_head(HeldVessel& vessel) {
  vessel.timeline.invalidate_head();
  report_missed_writes(vessel);
}

}  // namespace

VesselCache::VesselCache(EventLoop& loop, FeedSet& feeds, const SolarSystem& system,
                         ViewStatistics& statistics)
    : loop_(loop),
      feeds_(feeds),
      statistics_(statistics),
      decoder_(system),
      eviction_timer_(loop, [this] { evict_slice(); }) {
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
  SUBSPACE_CHECK(vessel.observers.empty());
  --statistics_.held_vessel_count;
  statistics_.held_version_count -= vessel.timeline.get_version_count();
  vessels_.erase(VesselId(vessel.id));
}

HeldVessel* VesselCache::find_vessel(VesselId vessel) const {
  const std::unique_ptr<HeldVessel>* held = vessels_.find(vessel);
  return held == nullptr ? nullptr : held->get();
}

void VesselCache::prefetch_runs(std::span<const FeedRun> runs, MonotonicTime now) const {
  constexpr size_t kMaxPrefetchedObserverCount = 128;
  absl::InlinedVector<const HeldVessel*, 16> vessels;
  absl::InlinedVector<HeldVessel::Observation, kMaxPrefetchedObserverCount> observations;
  for (const FeedRun& run : runs) vessels_.prefetch(run.header.vessel);
  for (const FeedRun& run : runs) {
    const HeldVessel* vessel = find_vessel(run.header.vessel);
    if (vessel == nullptr) continue;
    prefetch_object(vessel);
    // A contact seldom concerns the vessel's observers.
    if (run.header.cause != RunCause::kContact) vessels.push_back(vessel);
  }
  for (const HeldVessel* vessel : vessels) {
    vessel->timeline.prefetch_head();
    __builtin_prefetch(vessel->attributes.get());
    for (const HeldVessel::Observation& observation : vessel->observers) {
      if (observation.is_muted || observations.size() == kMaxPrefetchedObserverCount) continue;
      prefetch_bytes(observations.emplace_back(observation).observer, VesselObserver::kWriteBytes);
    }
  }
  for (const HeldVessel* vessel : vessels) {
    prefetch_bytes(vessel->timeline.find_head(), HeldVersion::kPrefetchBytes);
    if (vessel->timeline.is_full()) vessel->timeline.prefetch_expired_versions(now);
  }
  for (int level = 0; level < VesselObserver::kPrefetchLevelCount; ++level) {
    for (const auto& [observer, index, is_muted] : observations)
      observer->prefetch_write(index, level);
  }
}

bool VesselCache::apply_run(const FeedRun& run, MonotonicTime now) {
  HeldVessel* found = find_vessel(run.header.vessel);
  if (found == nullptr) return true;
  HeldVessel& vessel = *found;
  if (run.header.cause == RunCause::kColdFetchNotice) {
    vessel.has_cold_fetch = true;
    return true;
  }
  Timeline& timeline = vessel.timeline;
  if (run.header.cause > RunCause::kFetch || !decode_run(vessel, run)) return false;
  statistics_.received_version_count += decoded_.size();
  statistics_.held_version_count -= timeline.get_version_count();
  if (run.header.cause == RunCause::kWrite) {
    apply_write(vessel, run.header, now);
  } else if (run.header.cause == RunCause::kFetch || !decoded_.empty()) {
    apply_range(vessel, run.header, now);
  }
  statistics_.held_version_count += timeline.get_version_count();
  if (timeline.get_version_count() > 1 && !std::exchange(vessel.is_listed_for_eviction, true)) {
    eviction_list_.push_back(vessel.id);
  }
  return true;
}

bool VesselCache::decode_run(HeldVessel& vessel, const FeedRun& run) {
  decoded_.clear();
  if (run.difference) {
    // Without its base, the write only opens a gap.
    const HeldVersion* base = vessel.timeline.find_head();
    if (base == nullptr || base->sequence + 1 != run.header.first_sequence) return true;
    has_decoded_attributes_ = false;
    return add_decoded_version(vessel, decoder_.decode_difference(*run.difference, *base));
  }
  for (ByteReader reader(run.records); !reader.is_empty();) {
    if (!decoded_.empty() && read_difference_flag(reader)) {
      const std::optional<VersionDifference> difference = read_difference(reader);
      if (!difference ||
          !add_decoded_version(vessel, decoder_.decode_difference(*difference, *decoded_.back())))
        return false;
      continue;
    }
    const VersionRecord record = read_version_record(reader);
    const uint64_t sequence = record.header.sequence;
    if (reader.has_failed() || record.header.vessel != vessel.id) return false;
    if (!record.attributes) {
      if (run.header.cause != RunCause::kWrite) return false;
      // The vessel was dropped and added again meanwhile. The write then only opens a gap.
      if (vessel.attributes_sequence + 1 < run.header.first_sequence ||
          vessel.attributes_sequence > sequence)
        return true;
    }
    HeldVersionPtr version = decoder_.decode_version(
        record, record.attributes
                    ? decoder_.decode_attributes(*record.attributes, vessel.attributes.get())
                    : vessel.attributes);
    has_decoded_attributes_ = record.attributes.has_value();
    if (!add_decoded_version(vessel, std::move(version))) return false;
  }
  return true;
}

bool VesselCache::add_decoded_version(HeldVessel& vessel, HeldVersionPtr version) {
  if (!version) return false;
  if (version->sequence > vessel.attributes_sequence) {
    if (vessel.attributes != version->attributes) vessel.attributes = version->attributes;
    vessel.attributes_sequence = version->sequence;
  }
  decoded_.push_back(std::move(version));
  return true;
}

void VesselCache::apply_write(HeldVessel& vessel, const RunHeader& run, MonotonicTime now) {
  Timeline& timeline = vessel.timeline;
  const HeldVersion* previous_head = timeline.find_head();
  timeline.add_successor(run.first_sequence, run.time);
  // That head was sent for a closed subscription, after which the feed reported no writes.
  if (previous_head != nullptr && previous_head->sequence + 1 < run.first_sequence) {
    SUBSPACE_COUNT_PATH("outdated_head_detected");
    previous_head = nullptr;
    report_missed_writes(vessel);
  }
  if (!decoded_.empty()) {
    decoded_[0]->log_time = run.log_time;
    if (timeline.is_full()) timeline.evict_versions(now);
    timeline.add_head(decoded_[0], run.first_sequence,
                      now + (now < vessel.trailed_until ? kFetchedRetention : kLiveRetention));
  }
  const ReportedWrite write{run.time, run.log_time, previous_head, timeline.find_head(),
                            decoded_.empty() || has_decoded_attributes_};
  report_write(vessel, write);
}

void VesselCache::apply_range(HeldVessel& vessel, const RunHeader& run, MonotonicTime now) {
  Timeline& timeline = vessel.timeline;
  if (run.cause == RunCause::kFetch) {
    std::erase_if(vessel.pending_fetches,
                  [&](TimeInterval fetch) { return fetch.start == run.time; });
    const bool has_failed = decoded_.empty() && run.next_stamp == UniverseTime();
    vessel.has_cold_fetch &= has_failed || !vessel.pending_fetches.empty();
    // The vessel is launched within the fetched interval, so it is absent until then.
    if (!decoded_.empty() && decoded_[0]->stamp > run.time)
      timeline.add_run({}, decoded_[0]->stamp, {});
  }
  const std::optional<uint64_t> assumed_head = find_head_sequence(timeline);
  // Each landing in the past brings its members' versions again, and the tables of all other
  // players at the site observe those vessels.
  const bool is_repeated = run.cause == RunCause::kContact && decoded_.size() == 1 &&
                           timeline.holds_range(decoded_[0]->sequence, run.next_stamp);
  timeline.add_run(decoded_, run.next_stamp, now + kFetchedRetention);
  if (is_repeated) return;
  // A run that was sent for a closed subscription may have passed an old version off as the head.
  if (assumed_head && assumed_head != find_head_sequence(timeline)) report_missed_writes(vessel);
  for (const auto& [observer, index, is_muted] : vessel.observers) observer->on_range_added(index);
}

void VesselCache::retain_for_replay(HeldVessel& vessel, UniverseTime time) {
  const HeldVersion* head = vessel.timeline.find_head();
  if (head != nullptr && head->stamp - time > kLiveRetention / 2 &&
      head->stamp - time < kFetchedRetention)
    vessel.trailed_until = loop_.get_time() + kFetchedRetention;
}

void VesselCache::fetch_versions(HeldVessel& vessel, UniverseTime start, FetchOptions options) {
  const auto covers_start = [&](TimeInterval pending) { return pending.contains(start); };
  if (std::ranges::any_of(vessel.pending_fetches, covers_start)) return;
  const UniverseTime end = start + (options.is_short ? kShortFetchSpan : kFetchSpan);
  vessel.pending_fetches.push_front({start, end});
  Feed* feed = feeds_.find_feed(vessel.id);
  if (feed == nullptr) return;
  internal::Fetch& fetch = *feeds_.get_request(*feed).add_fetches();
  fetch.set_vessel_id(vessel.id.value);
  fetch.set_has_low_priority(options.has_low_priority);
  fetch.set_start_time(start.value);
  fetch.set_end_time(end.value);
}

void VesselCache::repeat_fetches(const Feed& feed) {
  vessels_.visit_entries([&](VesselId id, const std::unique_ptr<HeldVessel>& vessel) {
    if (feeds_.find_feed(id) != &feed || vessel->pending_fetches.empty()) return;
    vessel->pending_fetches.clear();
    invalidate_head(*vessel);
  });
}

void VesselCache::invalidate_heads(const Feed& feed, const internal::MissedWrites& missed) {
  const auto invalidate = [&](VesselId id, HeldVessel* vessel) {
    if (vessel != nullptr && feeds_.find_feed(id) == &feed) invalidate_head(*vessel);
  };
  for (const uint64_t id : missed.vessel_ids()) invalidate(VesselId(id), find_vessel(VesselId(id)));
  if (!missed.affects_all_vessels()) return;
  vessels_.visit_entries([&](VesselId id, const std::unique_ptr<HeldVessel>& vessel) {
    invalidate(id, vessel.get());
  });
}

void VesselCache::report_visibility_changes(const LowWatermark::Changes& changes) {
  for (const VesselId id : changes.vessels) {
    if (HeldVessel* vessel = find_vessel(id)) report_missed_writes(*vessel);
  }
  if (changes.shards.empty()) return;
  vessels_.visit_entries([&](VesselId id, const std::unique_ptr<HeldVessel>& vessel) {
    if (std::ranges::count(changes.shards, feeds_.get_vessel_shard(id)) != 0)
      report_missed_writes(*vessel);
  });
}

void VesselCache::evict_slice() {
  const MonotonicTime now = loop_.get_time();
  for (size_t count = (eviction_list_.size() + kEvictionSliceCount - 1) / kEvictionSliceCount;
       count > 0; --count, eviction_list_.pop_front()) {
    HeldVessel* found = find_vessel(eviction_list_.front());
    if (found == nullptr) continue;
    HeldVessel& vessel = *found;
    statistics_.held_version_count -= vessel.timeline.get_version_count();
    vessel.timeline.evict_versions(now);
    statistics_.held_version_count += vessel.timeline.get_version_count();
    vessel.is_listed_for_eviction = vessel.timeline.get_version_count() > 1;
    if (vessel.is_listed_for_eviction) eviction_list_.push_back(vessel.id);
  }
}

}  // namespace subspace
