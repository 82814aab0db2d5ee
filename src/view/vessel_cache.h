#pragma once

#include <deque>
#include <forward_list>
#include <memory>
#include <vector>

#include "common/id_map.h"
#include "view/feed_set.h"
#include "view/timeline.h"
#include "view/view_statistics.h"

namespace subspace {

class VesselCursor;

class VesselObserver {
 public:
  virtual ~VesselObserver() = default;

  // The vessel that was registered with `index` has changed from `stamp` on. `version` is null if
  // the change is not known.
  virtual void on_write(uint32_t index, UniverseTime stamp, const HeldVersion* version) = 0;
};

// A vessel that is a member of some scene or watch of this gateway.
struct HeldVessel {
  VesselId id;
  Timeline timeline;
  // Of the version with the highest sequence so far, for the updates that follow it.
  HeldAttributesPtr attributes;
  uint64_t attributes_sequence = 0;
  absl::InlinedVector<VesselCursor*, 2> cursors;
  std::vector<std::pair<VesselObserver*, uint32_t>> observers;
  // Until then, live versions are kept for a viewer who trails the writer.
  MonotonicTime trailed_until;
  std::forward_list<TimeInterval> pending_fetches;
  uint32_t membership_count = 0;
  bool is_listed_for_eviction = false;
};

// Each write loads all of it.
static_assert(sizeof(HeldVessel) <= 128);

// Holds each version once, fetches the missing ones, and evicts those that no viewer needs.
class VesselCache {
 public:
  VesselCache(EventLoop& loop, FeedSet& feeds, const SolarSystem& system,
              ViewStatistics& statistics);

  // A vessel must have no cursors when its last membership is removed.
  HeldVessel& add_membership(VesselId vessel);
  void remove_membership(HeldVessel& vessel);

  void prefetch_slot(VesselId vessel) const { vessels_.prefetch(vessel); }
  // Null if `vessel` is not held.
  HeldVessel* find_vessel(VesselId vessel) const;
  // Returns false if `run` is malformed.
  bool apply_run(const FeedRun& run, MonotonicTime now);
  // A viewer at `time` will need the versions up to the head.
  void retain_for_replay(HeldVessel& vessel, UniverseTime time);
  // Requests a few seconds of versions from `start` on, unless that is already under way.
  void fetch_versions(HeldVessel& vessel, UniverseTime start);
  // Makes viewers send the new `feed` the fetches that its predecessor has not answered.
  void repeat_fetches(const Feed& feed);
  void invalidate_heads(const Feed& feed, const internal::MissedWrites& missed);

 private:
  bool decode_run(HeldVessel& vessel, const FeedRun& run);
  void apply_write(HeldVessel& vessel, const RunHeader& run, MonotonicTime now);
  void apply_range(HeldVessel& vessel, const RunHeader& run, MonotonicTime now);
  void evict_slice();

  EventLoop& loop_;
  FeedSet& feeds_;
  ViewStatistics& statistics_;
  VersionDecoder decoder_;
  IdMap<VesselId, std::unique_ptr<HeldVessel>> vessels_;
  // The vessels with more than one version.
  std::deque<VesselId> eviction_list_;
  std::vector<HeldVersionPtr> decoded_;
  Timer eviction_timer_;
};

}  // namespace subspace
