#include "scene/stream/member_directory.h"

#include "common/check.h"

namespace subspace {

void MemberDirectory::link_member(VesselId vessel, Member& member) {
  member.next = std::exchange(first_members_[vessel], &member);
  if (member.next != nullptr) member.next->previous = &member;
}

void MemberDirectory::unlink_member(VesselId vessel, Member& member) {
  if (member.next != nullptr) member.next->previous = member.previous;
  if (member.previous != nullptr) {
    member.previous->next = member.next;
    return;
  }
  Member*& first = *first_members_.find(vessel);
  SUBSPACE_CHECK(first == &member);
  first = member.next;
  if (first == nullptr) first_members_.erase(vessel);
}

void MemberDirectory::prefetch_member(VesselId vessel, PrefetchStage stage) const {
  if (stage == 0) return first_members_.prefetch(vessel);
  const Member* member = find_first_member(vessel);
  for (; member != nullptr && stage > 1; --stage) member = member->next;
  prefetch_bytes(member, Member::kLiveUpdateBytes);
}

}  // namespace subspace
