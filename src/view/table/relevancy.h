#pragma once

#include <array>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "view/table/position_table.h"
#include "view/table/view_quality.h"

namespace subspace {

struct RelevancyQuery {
  Offset centre;
  double radius_m = 0;
  ViewQuality quality;
  // Never cut, and always near. They must be distinct.
  std::span<const uint32_t> pinned_rows;
  // Any number of blocks that repeat the offsets.
  std::span<const OffsetBlock> offset_blocks;
};

enum class Relevance : uint8_t { kNone, kFar, kNear };

struct RowRelevance {
  uint32_t row = 0;
  Relevance relevance = Relevance::kNone;
};

using RowRelevances = absl::InlinedVector<RowRelevance, 320>;

// Selects the rows of one view: pinned ones first, then by distance, and a host before its
// visitors. It remembers the rows on both sides of the cut, so that one vessel can come or go
// without another pass over all of them.
class RelevancyFilter {
 public:
  // Returns all relevant rows.
  RowRelevances run_pass(std::span<const Position> positions, const RelevancyQuery& query);

  // Call it before each pass. Returns true if that pass would repeat the last one, with no cut and
  // all rows near, as it does in most small scenes. At most `moving_count` rows are moving.
  bool can_skip_pass(std::span<const Position> positions, size_t moving_count,
                     const RelevancyQuery& query);
  // The rows have been renumbered.
  void require_pass() { near_rows_.reset(); }

  // For a row that is not pinned, and has jumped since the pass. It is near until the next. Returns
  // the rows whose relevance may have changed, or nothing if only a pass can tell.
  std::optional<absl::InlinedVector<RowRelevance, 2>> apply_jump(uint32_t row,
                                                                 float squared_distance,
                                                                 bool was_relevant);

  std::optional<double> get_cut_distance() const { return cut_distance_m_; }
  // A jump that begins and ends further away than this changes nothing.
  double get_outer_distance() const;

 private:
  // The squared distance, whether the row is a visitor, and its index. Non-negative floats are
  // ordered like their bits.
  using Rank = uint64_t;

  void cut_ranks(std::span<Rank> ranks, size_t kept_count);
  void update_cut_distance();

  std::optional<double> cut_distance_m_;
  double radius_m_ = 0;
  // Rows with a lower rank are near.
  Rank near_limit_ = std::numeric_limits<Rank>::max();
  // Sorted. Those before `cut_index_` are relevant.
  std::vector<Rank> boundary_;
  uint32_t cut_index_ = 0;
  // The view is this many rows short, all of which would be at the cut distance.
  uint32_t vacancy_count_ = 0;
  // A bit for each row within the radius, if the last pass made exactly those near.
  using RowMask = std::array<uint64_t, 4>;
  std::optional<RowMask> near_rows_;
};

}  // namespace subspace
