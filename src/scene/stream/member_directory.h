#pragma once

#include <span>

#include "common/id_map.h"
#include "scene/stream/member.h"

namespace subspace {

// For each vessel, its Member in every feed of a scene loop that has one. A write therefore costs
// one look-up, and visits only the feeds that stream its vessel.
class MemberDirectory {
 public:
  void link_member(VesselId vessel, Member& member);
  void unlink_member(VesselId vessel, Member& member);

  // The others follow through Member::next. Null if there is none.
  Member* find_first_member(VesselId vessel) const {
    Member* const* first = first_members_.find(vessel);
    return first != nullptr ? *first : nullptr;
  }

  // The first waits for no load, and the second for those of the first.
  void prefetch_slots(std::span<const VesselId> vessels) const;
  void prefetch_members(std::span<const VesselId> vessels) const;

 private:
  IdMap<VesselId, Member*> first_members_;
};

}  // namespace subspace
