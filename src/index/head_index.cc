#include "index/head_index.h"

#include "index/active_table.h"
#include "index/level_stack.h"
#include "index/query.h"
#include "index/segment.h"

namespace subspace {
namespace {

Level make_level(const std::shared_ptr<const ActiveTable>& table) {
  return {.source = table, .replaced_vessels = {table, &table->get_replaced_vessels()}};
}

}  // namespace

HeadIndex::HeadIndex(EventLoop& loop, const SolarSystem& system, size_t active_vessel_limit)
    : system_(system),
      active_vessel_limit_(active_vessel_limit),
      active_(std::make_shared<ActiveTable>(system)),
      levels_(std::make_unique<LevelStack>(loop, system)) {}

HeadIndex::~HeadIndex() = default;

void HeadIndex::prefetch_vessel(VesselId vessel) const { active_->prefetch_vessel(vessel); }

void HeadIndex::replace_vessel(VesselId vessel, std::span<const Tube> tubes, uint8_t kind_mask) {
  active_->replace_vessel(vessel, tubes, kind_mask);
  if (active_->get_replaced_vessels().size() < active_vessel_limit_) return;
  levels_->push_level(make_level(std::exchange(active_, std::make_shared<ActiveTable>(system_))));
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
  active_->erase_range(range);
  levels_->erase_range(range);
}

std::vector<IndexMatch> HeadIndex::find_matches(const Tube& query) const {
  IndexQuery index_query(system_, query);
  run_query(index_query, [](VesselId) { return true; });
  return index_query.find_matches();
}

void HeadIndex::run_query(IndexQuery& query, absl::FunctionRef<bool(VesselId)> is_selected) const {
  query.search_levels(*levels_->get_levels(), make_level(active_), is_selected);
}

HeadSegments HeadIndex::start_search(IndexSearch& search,
                                     absl::FunctionRef<bool(VesselId)> is_selected) const {
  search.search_levels({}, make_level(active_), is_selected);
  return {
      levels_->get_levels(),
      {.replaced_vessels = std::make_shared<HashSet<VesselId>>(active_->get_replaced_vessels())}};
}

}  // namespace subspace
