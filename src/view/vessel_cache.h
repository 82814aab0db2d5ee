#pragma once

#include <memory>
#include <vector>

#include "common/hash_map.h"
#include "view/feed_set.h"
#include "view/timeline.h"
#include "view/view_statistics.h"

namespace subspace {

class VesselCursor;

// A vessel that is a member of some scene or watch of this gateway.
struct HeldVessel {
  VesselId id;
  Timeline timeline;
  // Of the version decoded last, for the next one to share.
  AttributesPtr attributes;
  std::vector<VesselCursor*> cursors;
  std::vector<TimeInterval> pending_fetches;
  uint32_t membership_count = 0;
  bool is_listed_for_eviction = false;
};

// Holds each version once, fetches the missing ones, and evicts those that no viewer needs.
class VesselCache {
 public:
  VesselCache(EventLoop& loop, FeedSet& feeds, const SolarSystem& system,
              ViewStatistics& statistics);

  // A vessel must have no cursors when its last membership is removed.
  HeldVessel& add_membership(VesselId vessel);
  void remove_membership(HeldVessel& vessel);

  // Returns false if `run` is malformed.
  bool apply_run(const internal::VersionRun& run);
  // Requests a few seconds of versions from `start` on, unless that is already under way.
  void fetch_versions(HeldVessel& vessel, UniverseTime start);
  // Makes the viewers of the feed's vessels fetch whatever they may have missed.
  void invalidate_vessels(const Feed& feed);

 private:
  void evict_versions();

  EventLoop& loop_;
  FeedSet& feeds_;
  ViewStatistics& statistics_;
  VersionDecoder decoder_;
  HashMap<VesselId, std::unique_ptr<HeldVessel>> vessels_;
  // The vessels with more than one version.
  std::vector<VesselId> eviction_list_;
  std::vector<HeldVersionPtr> decoded_;
  Timer eviction_timer_;
};

}  // namespace subspace
