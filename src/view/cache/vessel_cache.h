#pragma once

#include <deque>
#include <forward_list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/id_map.h"
#include "view/cache/timeline.h"
#include "view/feeds/feed_set.h"
#include "view/view_statistics.h"

namespace subspace {

struct ReportedWrite {
  // Whether the write moved the vessel by more than `min_jump_m`, which must be the same in each
  // call.
  bool is_jump(const SolarSystem& system, double min_jump_m) const {
    if (!known_is_jump) {
      known_is_jump = previous_head != nullptr && head != nullptr &&
                      !is_continuation(system, previous_head->motion, head->motion, min_jump_m);
    }
    return *known_is_jump;
  }

  // The vessel has changed from then on.
  UniverseTime stamp;
  // Zero if it is not known.
  ClusterTime log_time;
  // Timeline::find_head(), before and after the write.
  const HeldVersion* previous_head = nullptr;
  const HeldVersion* head = nullptr;
  bool may_be_event = true;
  mutable std::optional<bool> known_is_jump;
};

// `index` is the one that the observer registered with the vessel.
class VesselObserver {
 public:
  // Covers what on_write() reads of the observer itself.
  static constexpr size_t kWriteBytes = 120;
  static constexpr int kPrefetchLevelCount = 4;

  virtual ~VesselObserver() = default;
  // A hint that precedes on_write(), once for each level of the pointers that it follows.
  virtual void prefetch_write(uint32_t index, int level) const = 0;
  // Returns true to be muted.
  virtual bool on_write(uint32_t index, const ReportedWrite& write) = 0;
  virtual void on_range_added(uint32_t index) = 0;
};

// A vessel that is a member of some scene or watch of this gateway.
struct HeldVessel {
  struct Observation {
    VesselObserver* observer;
    uint32_t index;
    // It is then told only of writes that may be events.
    bool is_muted = false;
  };

  VesselId id;
  Timeline timeline;
  // Of the version with the highest sequence so far, for the updates that follow it.
  HeldAttributesPtr attributes;
  uint64_t attributes_sequence = 0;
  absl::InlinedVector<Observation, 2> observers;
  // Until then, live versions are kept for a viewer who trails the writer.
  MonotonicTime trailed_until;
  std::forward_list<TimeInterval> pending_fetches;
  uint32_t membership_count = 0;
  bool is_listed_for_eviction = false;
  // A fetch needs the object store, and has not succeeded.
  bool has_cold_fetch = false;
};

// Each write loads all of it.
static_assert(sizeof(HeldVessel) <= 128);

// Holds each version once, fetches the missing ones, and evicts those that no viewer needs.
struct FetchOptions {
  // For a degraded view, or ahead of the time of a large one.
  bool has_low_priority = false;
  // For a large view that waits for thousands of them.
  bool is_short = false;
};

class VesselCache {
 public:
  VesselCache(EventLoop& loop, FeedSet& feeds, const SolarSystem& system,
              ViewStatistics& statistics);

  // A vessel must have no observers when its last membership is removed.
  HeldVessel& add_membership(VesselId vessel);
  void remove_membership(HeldVessel& vessel);

  VersionDecoder& get_decoder() { return decoder_; }
  // Null if `vessel` is not held.
  HeldVessel* find_vessel(VesselId vessel) const;
  // Overlaps the cache misses of applying about a dozen runs.
  void prefetch_runs(std::span<const FeedRun> runs, MonotonicTime now) const;
  // Returns false if `run` is malformed.
  bool apply_run(const FeedRun& run, MonotonicTime now);
  // A viewer at `time` will need the versions up to the head.
  void retain_for_replay(HeldVessel& vessel, UniverseTime time);
  // Requests a few seconds of versions from `start` on, unless that is already under way.
  void fetch_versions(HeldVessel& vessel, UniverseTime start, FetchOptions options);
  // Makes viewers send the new `feed` the fetches that its predecessor has not answered.
  void repeat_fetches(const Feed& feed);
  void invalidate_heads(const Feed& feed, const internal::MissedWrites& missed);
  // To its observers, a vessel that is hidden or shown again has an event.
  void report_visibility_changes(const LowWatermark::Changes& changes);

 private:
  bool decode_run(HeldVessel& vessel, const FeedRun& run);
  // Returns false if `version` is null.
  bool add_decoded_version(HeldVessel& vessel, HeldVersionPtr version);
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
  // A feed omits the attributes only if no event has been written since it last sent them.
  bool has_decoded_attributes_ = false;
  Timer eviction_timer_;
};

}  // namespace subspace
