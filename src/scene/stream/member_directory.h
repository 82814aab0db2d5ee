#pragma once

#include "common/id_map.h"
#include "common/prefetch_pipeline.h"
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

  // Each stage after the first covers one more member of the list.
  void prefetch_member(VesselId vessel, PrefetchStage stage) const;

 private:
  IdMap<VesselId, Member*> first_members_;
};

}  // namespace subspace
