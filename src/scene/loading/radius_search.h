#pragma once

#include <optional>
#include <vector>

#include "history/reads/queries.h"

namespace subspace {

// Searches for the radius at which a scene has about `member_limit` members. The result never has
// far fewer, unless it has the full radius. Each query itself stops at the vessels that are nearest
// at the start, so a second one is needed only if many others arrive during the window.
class RadiusSearch {
 public:
  RadiusSearch(double radius_m, size_t member_limit)
      : member_limit_(static_cast<double>(member_limit)), next_radius_m_(radius_m) {}

  // The radius to query; nothing once the search has ended.
  std::optional<double> get_next_radius() const { return next_radius_m_; }
  void add_result(SceneContacts result);
  // Once the search has ended: adds contacts that did not count toward the limit.
  void append_contacts(const std::vector<VesselContact>& contacts) {
    contacts_.insert(contacts_.end(), contacts.begin(), contacts.end());
  }

  // The best result so far.
  double get_radius() const { return radius_m_; }
  std::vector<VesselContact>& get_contacts() { return contacts_; }

 private:
  double member_limit_;
  std::optional<double> next_radius_m_;
  int query_count_ = 0;
  // The largest radius that had too few members.
  double sparse_radius_m_ = 0;
  double radius_m_ = 0;
  std::vector<VesselContact> contacts_;
};

}  // namespace subspace
