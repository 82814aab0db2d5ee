#pragma once

#include <bit>
#include <optional>
#include <span>
#include <vector>

#include "subspace/v1/settings.pb.h"
#include "view/relative_motion.h"

namespace subspace {

// A version that moves its vessel by more than this fraction of the view's reach changes the view
// at once. Any other is motion, which is measured at the next survey.
inline constexpr double kJumpFraction = 0.004;

// What ranking needs to know of a candidate.
struct Proximity {
  // From the focus, at the last measurement. A docked visitor has its host's.
  float distance_m = kInfiniteDistance;
  // The distance has to be measured again once the view's shift exceeds this.
  float max_shift_m = kInfiniteDistance;
  bool is_in_view = false;
  // Never cut.
  bool is_pinned = false;
  bool is_visitor : 1 = false;
  bool is_host : 1 = false;
  // It had a recent update at the last survey, and so competes for the near set.
  bool is_active = false;
};

// Orders the vessels of a view: pinned first, then by distance, and a host before its visitors.
// The low bits are the index of a row or a sample.
using Rank = uint64_t;

inline constexpr uint32_t kSampleRankBit = 1U << 30;

// Non-negative floats are ordered like their bits.
inline Rank get_rank(const Proximity& row, uint32_t index) {
  return Rank{!row.is_pinned} << 63 | Rank{std::bit_cast<uint32_t>(row.distance_m)} << 32 |
         Rank{row.is_visitor} << 31 | index;
}

inline Rank get_sample_rank(float distance_m, uint32_t index) {
  return get_rank({.distance_m = distance_m}, kSampleRankBit | index);
}

inline uint32_t get_rank_index(Rank rank) { return rank & (kSampleRankBit - 1); }

// The candidates of one view by their schedule index, and the distances that divide them. Ranking
// reads only this array, and the sorted ranks of the samples.
class ProximityTable {
 public:
  explicit ProximityTable(const v1::Settings& settings)
      : settings_(settings), radius_m_(settings.view_radius_m()) {}

  std::vector<Proximity>& get_rows() { return rows_; }

  std::optional<double> get_cut_distance() const { return cut_distance_m_; }
  // How far from the focus the view extends.
  double get_reach() const { return cut_distance_m_.value_or(radius_m_); }
  bool is_in_range(const Proximity& row) const { return row.distance_m <= radius_m_; }
  // How far a vessel at `distance_m` can move without changing the view.
  double get_margin(double distance_m) const;
  // Whether each version has to be delivered without waiting for a survey.
  bool is_near(const Proximity& row) const {
    return row.distance_m <= near_distance_m_ || row.is_pinned || !row.is_active;
  }

  // Returns true if select_vessels() may now give another result.
  bool set_distance(uint32_t index, float distance_m);
  // Sets the cut distance and `is_in_view`. Returns the indexes of the rows that entered or left.
  std::vector<uint32_t> select_vessels(std::span<const Rank> sample_ranks = {});
  // The distance of the nearest vessel that is cut, or the reach if none is.
  double get_first_cut_distance() const {
    return cut_distance_m_ ? first_cut_distance_m_ : radius_m_;
  }
  // The samples below it were in the view at the last select_vessels().
  Rank get_rank_limit() const { return rank_limit_; }
  // The extra quarter covers vessels that change places between two surveys.
  ptrdiff_t get_near_count() const {
    return settings_.near_set_size() + settings_.near_set_size() / 4;
  }
  float get_near_distance() const { return near_distance_m_; }
  // Returns true if is_near() may have changed for the active rows.
  bool select_near_set();
  // True if the cut has moved so far that the near set may lack vessels that have entered the view.
  bool is_near_set_outdated() const { return get_reach() > max_reach_for_near_set_m_; }

 private:
  // select_vessels() for a cut that has moved by at most `spread_m`. Otherwise it changes nothing.
  std::optional<std::vector<uint32_t>> select_within(double spread_m,
                                                     std::span<const Rank> sample_ranks);
  // Sets the cut distance after the lowest `kept_count` of `ranks`, and returns the next rank.
  Rank cut_ranks(std::span<Rank> ranks, size_t kept_count);

  const v1::Settings& settings_;
  double radius_m_;
  std::optional<double> cut_distance_m_;
  float near_distance_m_ = kInfiniteDistance;
  float first_cut_distance_m_ = 0;
  double max_reach_for_near_set_m_ = kInfiniteDistance;
  Rank rank_limit_ = 0;
  std::vector<Proximity> rows_;
};

}  // namespace subspace
