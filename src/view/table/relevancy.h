#pragma once

#include <optional>
#include <span>
#include <vector>

#include "view/table/position_table.h"
#include "view/table/view_quality.h"

namespace subspace {

struct RelevancyQuery {
  Offset centre;
  double radius_m = 0;
  ViewQuality quality;
  // Never cut, and always near. They must be distinct.
  std::span<const uint32_t> pinned_rows;
  // Where the search begins, which has no effect on the result: the previous cut distance.
  double expected_reach_m = 0;
};

struct RelevantRow {
  uint32_t row = 0;
  bool is_near = false;
};

struct Relevancy {
  std::vector<RelevantRow> rows;
  std::optional<double> cut_distance_m;
};

// Selects the rows of a view: pinned ones first, then by distance, and a host before its visitors.
Relevancy select_relevant_rows(std::span<const Position> positions, const RelevancyQuery& query);

}  // namespace subspace
