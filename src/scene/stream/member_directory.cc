#include "scene/stream/member_directory.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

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

void MemberDirectory::prefetch_slots(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) first_members_.prefetch(vessel);
}

// Each pass follows one link of every list, so that the cache misses of a pass overlap.
void MemberDirectory::prefetch_members(std::span<const VesselId> vessels) const {
  absl::InlinedVector<const Member*, 32> members;
  for (const VesselId vessel : vessels) {
    if (const Member* member = find_first_member(vessel)) members.push_back(member);
  }
  while (!members.empty()) {
    for (const Member* member : members) prefetch_bytes(member, Member::kLiveUpdateBytes);
    for (const Member*& member : members) member = member->next;
    members.erase(std::ranges::remove(members, nullptr).begin(), members.end());
  }
}

}  // namespace subspace
