#include "index/index_search.h"

namespace subspace {

void IndexSearch::search_levels(std::span<const Level> levels, const Level& newest,
                                absl::FunctionRef<bool(VesselId)> is_selected) {
  for (; !levels.empty(); levels = levels.subspan(1)) {
    search_source(*levels.front().source, [&](const IndexEntry& entry) {
      return is_selected(entry.vessel) && is_live(entry, levels) && !newest.replaces(entry.vessel);
    });
  }
  if (newest.source == nullptr) return;
  search_source(*newest.source, [&](const IndexEntry& entry) {
    return is_selected(entry.vessel) && is_live(entry, {&newest, 1});
  });
}

}  // namespace subspace
