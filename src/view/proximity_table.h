#pragma once

#include <optional>
#include <span>
#include <vector>

#include "subspace/v1/settings.pb.h"
#include "view/relative_motion.h"

namespace subspace {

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

// The candidates of one view by their schedule index, and the distances that divide them. Ranking
// reads only this array.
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
  std::vector<uint32_t> select_vessels();
  // Returns true if is_near() may have changed for the active rows.
  bool select_near_set();
  // True if the cut has moved so far that the near set may lack vessels that have entered the view.
  bool is_near_set_outdated() const { return get_reach() > max_reach_for_near_set_m_; }

 private:
  // select_vessels() for a cut that has moved by at most `spread_m`. Otherwise it changes nothing.
  std::optional<std::vector<uint32_t>> select_within(double spread_m);
  // Sets the cut distance after the lowest `kept_count` of `ranks`, and returns the next rank.
  uint64_t cut_ranks(std::span<uint64_t> ranks, size_t kept_count);

  const v1::Settings& settings_;
  double radius_m_;
  std::optional<double> cut_distance_m_;
  float near_distance_m_ = kInfiniteDistance;
  double max_reach_for_near_set_m_ = kInfiniteDistance;
  std::vector<Proximity> rows_;
};

}  // namespace subspace
