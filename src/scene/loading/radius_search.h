#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "history/reads/queries.h"

namespace subspace {

// Searches for the radius at which a scene has about `member_limit` members. The result never has
// far fewer, unless it has the full radius. Each query itself stops at the vessels that are nearest
// at the start, so a second one is needed only if many others arrive during the window.
//
// In the past of a crowd under thrust, more tubes than that may come near the centre. No view fits
// into the result, so the search starts again with a limit that is a multiple of their number.
class RadiusSearch {
 public:
  RadiusSearch(double radius_m, size_t member_limit, bool may_raise_limit)
      : full_radius_m_(radius_m),
        member_limit_(std::max<size_t>(member_limit, 1)),
        may_raise_limit_(may_raise_limit),
        next_radius_m_(radius_m),
        radius_m_(radius_m) {}

  // The radius to query; nothing once the search has ended.
  std::optional<double> get_next_radius() const { return next_radius_m_; }
  size_t get_member_limit() const { return member_limit_; }
  void add_result(SceneContacts result);
  // Once the search has ended: adds contacts that did not count toward the limit.
  void append_contacts(const std::vector<VesselContact>& contacts) {
    contacts_.insert(contacts_.end(), contacts.begin(), contacts.end());
  }

  // Of the best result so far. The next query has no larger radius.
  double get_radius() const { return radius_m_; }
  std::vector<VesselContact>& get_contacts() { return contacts_; }

 private:
  bool is_limit_unattainable(const SceneContacts& result) const;

  double full_radius_m_;
  size_t member_limit_;
  bool may_raise_limit_;
  std::optional<double> next_radius_m_;
  int query_count_ = 0;
  // The largest radius that had too few members.
  double sparse_radius_m_ = 0;
  double radius_m_;
  std::vector<VesselContact> contacts_;
};

}  // namespace subspace
