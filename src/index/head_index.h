#pragma once

#include <memory>
#include <span>
#include <vector>

#include <absl/functional/function_ref.h>

#include "common/event_loop.h"
#include "index/level.h"

namespace subspace {

class ActiveTable;
class IndexQuery;
class IndexSearch;
class LevelStack;
class Segment;
class VesselSequence;

// The segments of a HeadIndex at one moment. Any thread may search them.
struct HeadSegments {
  void finish_search(IndexSearch& search, absl::FunctionRef<bool(VesselId)> is_selected) const;

  std::shared_ptr<const std::vector<Level>> levels;
  // The flat table had replaced the first `replaced_count` of these.
  std::shared_ptr<const VesselSequence> replaced_vessels;
  uint32_t replaced_count = 0;
};

// The current tubes of every vessel on a node, in memory. Recently replaced vessels are in a flat
// table, and the rest in k-d segments that are merged on BackgroundQueue::kMaintenance. All methods
// but build_segment() belong to the loop's thread. `system` must outlive the loop.
class HeadIndex {
 public:
  // The flat table becomes a segment once it holds `active_vessel_limit` vessels.
  HeadIndex(EventLoop& loop, const SolarSystem& system, size_t active_vessel_limit = 16384);
  ~HeadIndex();

  // Covers the first cache miss of replace_vessel().
  void prefetch_vessel(VesselId vessel) const;
  // Inserts `vessel`, or replaces all its tubes.
  void replace_vessel(VesselId vessel, std::span<const Tube> tubes,
                      uint8_t kind_mask = kAllKindsMask);
  void erase_vessel(VesselId vessel) { replace_vessel(vessel, {}); }

  // Bulk loading: build a shard's segment on any thread, then pass it to replace_range(), which
  // drops all earlier entries in `range`. The segment's vessels must be in `range`.
  static std::shared_ptr<const Segment> build_segment(const SolarSystem& system,
                                                      std::span<const IndexEntry> entries);
  void replace_range(VesselRange range, std::shared_ptr<const Segment> segment);
  void erase_range(VesselRange range);

  // The entries for which find_first_contact(query, entry) holds, in no particular order.
  std::vector<IndexMatch> find_matches(const Tube& query) const;
  // Searches the flat table only, and returns the rest. Both steps leave out the vessels for which
  // `is_selected` returns false.
  HeadSegments start_search(IndexSearch& search,
                            absl::FunctionRef<bool(VesselId)> is_selected) const;

 private:
  void seal_active_table();

  const SolarSystem& system_;
  size_t active_vessel_limit_;
  std::shared_ptr<ActiveTable> active_;
  std::unique_ptr<LevelStack> levels_;
};

}  // namespace subspace
