#include "scene/member_table.h"

#include <algorithm>

#include "common/path_counter.h"

namespace subspace {
namespace {

using internal::VersionRun;

constexpr size_t kMaxRunLength = 128;
// A gateway that has the head still has the live versions of about this long before it.
constexpr Milliseconds kAssumedRetention = 1s;

}  // namespace

MemberTable::Change MemberTable::add_membership(VesselId vessel, uint64_t subscription_id,
                                                TimeInterval window, UniverseTime first_contact) {
  Member& member = members_[vessel];
  const auto position = std::ranges::lower_bound(member.memberships, subscription_id, {},
                                                 &Membership::subscription_id);
  if (position != member.memberships.end() && position->subscription_id == subscription_id) {
    if (position->first_contact <= first_contact) return Change::kNone;
    position->first_contact = first_contact;
    return Change::kEarlierContact;
  }
  member.memberships.insert(position, {subscription_id, window, first_contact});
  // A loaded subscription reflects every write applied before it was opened.
  send_unsent_write(member);
  return Change::kAdded;
}

void MemberTable::remove_membership(VesselId vessel, uint64_t subscription_id) {
  std::vector<Membership>& memberships = members_.at(vessel).memberships;
  memberships.erase(
      std::ranges::lower_bound(memberships, subscription_id, {}, &Membership::subscription_id));
  erase_if_unused(vessel);
}

bool MemberTable::send_contact(VesselId vessel, uint64_t subscription_id,
                               UniverseTime first_contact, const VersionPtr& head) {
  const std::optional<UniverseTime> head_stamp = members_.at(vessel).sent_head_stamp;
  if (head_stamp && *head_stamp <= first_contact + kAssumedRetention) {
    output_.add_run(VersionRun::CAUSE_CONTACT, vessel, first_contact, {})
        .set_subscription_id(subscription_id);
    return true;
  }
  if (head) send_range({vessel, {first_contact, first_contact}, subscription_id}, {{head}});
  return head != nullptr;
}

void MemberTable::send_versions(std::span<const MemberRead> reads, Callback<void(Status)> on_done) {
  std::vector<MemberRead> stored_reads;
  std::vector<VersionQuery> queries;
  for (const MemberRead& read : reads) {
    const auto member = members_.find(read.vessel);
    if (member == members_.end()) continue;
    const VersionQuery query{
        .vessel = read.vessel, .interval = read.interval, .limit = kMaxRunLength};
    if (std::optional<VersionRange> range = context_.history.find_versions_in_memory(query)) {
      send_range(read, *std::move(range));
    } else {
      ++member->second.read_count;
      stored_reads.push_back(read);
      queries.push_back(query);
    }
  }
  if (queries.empty()) return on_done(Status());

  auto on_read = [this, reads = std::move(stored_reads), on_done = std::move(on_done)](
                     StatusOr<std::vector<VersionRange>> ranges) mutable {
    for (size_t index = 0; index < reads.size(); ++index) {
      if (ranges.ok()) send_range(reads[index], std::move((*ranges)[index]));
      Member& member = members_.at(reads[index].vessel);
      if (--member.read_count == 0) member.writes_during_reads.clear();
      erase_if_unused(reads[index].vessel);
    }
    on_done(ranges.status());
  };
  context_.history.read_versions(std::move(queries), scope_.guard(std::move(on_read)));
}

void MemberTable::add_write(const VersionPtr& version) {
  const auto found = members_.find(version->vessel);
  if (found == members_.end()) return;
  Member& member = found->second;
  const WritePosition position{version->sequence, version->stamp};
  if (member.read_count > 0) member.writes_during_reads.push_back(position);

  bool is_visible = false;
  bool is_urgent = false;
  for (const Membership& membership : member.memberships) {
    if (version->stamp >= membership.window.end) continue;
    is_visible = true;
    is_urgent = version->is_event() || version->stamp >= membership.window.start;
    if (is_urgent) break;
  }
  if (!is_visible) {
    if (!std::exchange(member.sent_head_stamp, std::nullopt)) return;
    send_unsent_write(member);
    output_.add_run(VersionRun::CAUSE_WRITE, version->vessel, version->stamp, {})
        .set_first_sequence(version->sequence);
    return output_.request_batched_flush();
  }

  // No time and horizon select a version whose successor has the same stamp and pair time.
  const VersionPtr& unsent = member.unsent_version;
  const bool replaces_unsent =
      unsent && ((!member.is_unsent_urgent && !is_urgent) ||
                 (unsent->stamp == version->stamp && unsent->pair_time == version->pair_time));
  if (!replaces_unsent) {
    send_unsent_write(member);
    member.first_unsent = position;
    if (!is_urgent) corrected_vessels_.push_back(version->vessel);
  }
  member.unsent_version = version;
  member.sent_head_stamp = version->stamp;
  if (is_urgent && !std::exchange(member.is_unsent_urgent, true)) {
    urgent_vessels_.push_back(version->vessel);
    output_.request_batched_flush();
  }
}

void MemberTable::send_urgent_writes() { send_unsent_writes(urgent_vessels_); }

void MemberTable::send_corrections() { send_unsent_writes(corrected_vessels_); }

void MemberTable::send_corrections(const HashSet<uint64_t>& subscription_ids) {
  const auto is_named = [&](const Membership& membership) {
    return subscription_ids.contains(membership.subscription_id);
  };
  for (const VesselId vessel : corrected_vessels_) {
    const auto member = members_.find(vessel);
    if (member != members_.end() && std::ranges::any_of(member->second.memberships, is_named)) {
      send_unsent_write(member->second);
    }
  }
}

void MemberTable::send_unsent_write(Member& member) {
  const VersionPtr version = std::exchange(member.unsent_version, nullptr);
  if (!version) return;
  member.is_unsent_urgent = false;
  output_
      .add_run(VersionRun::CAUSE_WRITE, version->vessel, member.first_unsent.stamp, {&version, 1})
      .set_first_sequence(member.first_unsent.sequence);
}

void MemberTable::send_unsent_writes(std::vector<VesselId>& vessels) {
  for (const VesselId vessel : vessels) {
    const auto member = members_.find(vessel);
    if (member != members_.end()) send_unsent_write(member->second);
  }
  vessels.clear();
}

void MemberTable::send_range(const MemberRead& read, VersionRange range) {
  Member& member = members_.at(read.vessel);
  send_unsent_write(member);
  if (!range.has_next()) {
    const Version* last = range.versions.empty() ? nullptr : range.versions.back().get();
    const auto missed = std::ranges::upper_bound(
        member.writes_during_reads, last ? last->sequence : 0, {}, &WritePosition::sequence);
    if (missed == member.writes_during_reads.end()) {
      member.sent_head_stamp = last ? last->stamp : kEndOfTime;
    } else {
      SUBSPACE_COUNT_PATH("feed_read_overtaken_by_write");
      range.next_stamp = missed->stamp;
    }
  }
  const auto cause =
      read.subscription_id == 0 ? VersionRun::CAUSE_FETCH : VersionRun::CAUSE_CONTACT;
  VersionRun& run = output_.add_run(cause, read.vessel, read.interval.start, range.versions);
  run.set_subscription_id(read.subscription_id);
  if (range.has_next()) run.set_next_stamp(range.next_stamp.value);
}

void MemberTable::erase_if_unused(VesselId vessel) {
  const auto member = members_.find(vessel);
  if (member->second.memberships.empty() && member->second.read_count == 0) members_.erase(member);
}

}  // namespace subspace
