#include "index/index_search.h"

namespace subspace {

void IndexSearch::search_levels(std::span<const Level> levels,
                                absl::FunctionRef<bool(VesselId)> is_selected) {
  for (; !levels.empty(); levels = levels.subspan(1)) {
    search_source(*levels.front().source, [&](const IndexEntry& entry) {
      return is_selected(entry.vessel) && is_live(entry, levels);
    });
  }
}

}  // namespace subspace
