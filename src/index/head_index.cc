#include "index/head_index.h"

#include "index/active_table.h"
#include "index/level_stack.h"
#include "index/query.h"
#include "index/segment.h"

namespace subspace {

void HeadSegments::finish_search(IndexSearch& search,
                                 absl::FunctionRef<bool(VesselId)> is_selected) const {
  search.search_levels(*levels, [&](VesselId vessel) {
    return is_selected(vessel) && !replaced_vessels->is_in_prefix(vessel, replaced_count);
  });
}

HeadIndex::HeadIndex(EventLoop& loop, const SolarSystem& system, size_t active_vessel_limit)
    : system_(system),
      active_vessel_limit_(active_vessel_limit),
      active_(std::make_shared<ActiveTable>(system, active_vessel_limit)),
      levels_(std::make_unique<LevelStack>(loop, system)) {}

HeadIndex::~HeadIndex() = default;

void HeadIndex::prefetch_vessel(VesselId vessel) const { active_->prefetch_vessel(vessel); }

void HeadIndex::replace_vessel(VesselId vessel, std::span<const Tube> tubes, uint8_t kind_mask) {
  active_->replace_vessel(vessel, tubes, kind_mask);
  if (active_->get_replaced_vessels()->get_vessels().size() == active_vessel_limit_)
    seal_active_table();
}

void HeadIndex::seal_active_table() {
  const std::span<const VesselId> vessels = active_->get_replaced_vessels()->get_vessels();
  if (vessels.empty()) return;
  auto replaced_vessels =
      std::make_shared<HashSet<VesselId>>(vessels.begin(), vessels.end(), 2 * vessels.size());
  levels_->push_level(
      {std::exchange(active_, std::make_shared<ActiveTable>(system_, active_vessel_limit_)),
       std::move(replaced_vessels)});
}

std::shared_ptr<const Segment> HeadIndex::build_segment(const SolarSystem& system,
                                                        std::span<const IndexEntry> entries) {
  return std::make_shared<Segment>(system, make_entry_pointers(entries));
}

void HeadIndex::replace_range(VesselRange range, std::shared_ptr<const Segment> segment) {
  erase_range(range);
  levels_->push_level({.source = std::move(segment)});
}

void HeadIndex::erase_range(VesselRange range) {
  seal_active_table();
  levels_->erase_range(range);
}

std::vector<IndexMatch> HeadIndex::find_matches(const Tube& query) const {
  IndexQuery index_query(system_, query);
  const auto is_selected = [](VesselId) { return true; };
  start_search(index_query, is_selected).finish_search(index_query, is_selected);
  return index_query.find_matches();
}

HeadSegments HeadIndex::start_search(IndexSearch& search,
                                     absl::FunctionRef<bool(VesselId)> is_selected) const {
  search.search_source(*active_,
                       [&](const IndexEntry& entry) { return is_selected(entry.vessel); });
  const std::shared_ptr<VesselSequence>& replaced_vessels = active_->get_replaced_vessels();
  return {levels_->get_levels(), replaced_vessels,
          static_cast<uint32_t>(replaced_vessels->get_vessels().size())};
}

}  // namespace subspace
