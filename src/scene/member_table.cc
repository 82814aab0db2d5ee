#include "scene/member_table.h"

#include <algorithm>

#include <absl/container/inlined_vector.h>

#include "common/path_counter.h"
#include "common/prefetch.h"

namespace subspace {
namespace {

constexpr size_t kPrefetchBatchSize = 16;
constexpr size_t kMaxRunLength = 128;
// A gateway that has the head still has the live versions of about this long before it.
constexpr Milliseconds kAssumedRetention = 500ms;

}  // namespace

MemberTable::Change MemberTable::add_membership(VesselId vessel, uint64_t subscription_id,
                                                TimeInterval window, UniverseTime first_contact) {
  std::unique_ptr<Member>& owned = members_[vessel];
  if (!owned) owned = std::make_unique<Member>();
  Member& member = *owned;
  const auto position = std::ranges::lower_bound(member.memberships, subscription_id, {},
                                                 &Membership::subscription_id);
  if (position != member.memberships.end() && position->subscription_id == subscription_id) {
    if (position->first_contact <= first_contact) return Change::kNone;
    position->first_contact = first_contact;
    return Change::kEarlierContact;
  }
  member.memberships.insert(position, {subscription_id, window, first_contact});
  if (member.memberships.size() == 1 || window.start < member.min_window_start)
    member.min_window_start = window.start;
  // A loaded subscription reflects every write applied before it was opened.
  send_unsent_write(member);
  return Change::kAdded;
}

void MemberTable::remove_membership(VesselId vessel, uint64_t subscription_id) {
  Member& member = *find_member(vessel);
  member.live_window = {};
  std::vector<Membership>& memberships = member.memberships;
  memberships.erase(
      std::ranges::lower_bound(memberships, subscription_id, {}, &Membership::subscription_id));
  if (memberships.empty()) member.min_window_start = {};
  erase_if_unused(vessel);
}

void MemberTable::resume_members(std::span<const VesselId> written_vessels) {
  members_.visit_entries([](VesselId, const std::unique_ptr<Member>& member) {
    member->sent_head_stamp = kEndOfTime;
  });
  std::vector<VesselId> written_members;
  std::ranges::copy_if(written_vessels, std::back_inserter(written_members),
                       [this](VesselId vessel) { return find_member(vessel) != nullptr; });
  internal::MissedWrites& missed = *output_.get_update().mutable_missed_writes();
  for (const VesselId vessel : written_members) missed.add_vessel_ids(vessel.value);
  // The heads spare live viewers a fetch.
  for (const VesselId vessel : written_members) {
    find_member(vessel)->sent_head_stamp.reset();
    if (const VersionPtr head = context_.history.find_head(vessel))
      send_range({vessel, {head->stamp, head->stamp}}, {{head}});
  }
}

bool MemberTable::has_sent_versions(VesselId vessel, UniverseTime time) const {
  const std::optional<UniverseTime> head_stamp = find_member(vessel)->sent_head_stamp;
  return head_stamp && *head_stamp <= time + kAssumedRetention;
}

void MemberTable::send_contact(VesselId vessel, uint64_t subscription_id,
                               UniverseTime first_contact) {
  if (!has_sent_versions(vessel, first_contact)) {
    // A removed vessel has no head, but is a member at the times before its removal.
    if (const VersionPtr head = context_.history.find_head(vessel))
      return send_range({vessel, {first_contact, first_contact}, subscription_id}, {{head}});
  }
  output_.add_run({.cause = RunCause::kContact,
                   .vessel = vessel,
                   .time = first_contact,
                   .subscription_id = subscription_id},
                  {});
}

void MemberTable::send_versions(std::span<const MemberRead> reads, Callback<void(Status)> on_done) {
  std::vector<MemberRead> stored_reads;
  std::vector<VersionQuery> queries;
  for (const MemberRead& read : reads) {
    Member* member = find_member(read.vessel);
    if (member == nullptr) continue;
    const VersionQuery query{
        .vessel = read.vessel, .interval = read.interval, .limit = kMaxRunLength};
    if (std::optional<VersionRange> range = context_.history.find_versions_in_memory(query)) {
      send_range(read, *std::move(range));
    } else {
      ++member->read_count;
      stored_reads.push_back(read);
      queries.push_back(query);
    }
  }
  if (queries.empty()) return on_done(Status());

  auto on_read = [this, reads = std::move(stored_reads), on_done = std::move(on_done)](
                     StatusOr<std::vector<VersionRange>> ranges) mutable {
    for (size_t index = 0; index < reads.size(); ++index) {
      if (ranges.ok()) send_range(reads[index], std::move((*ranges)[index]));
      Member& member = *find_member(reads[index].vessel);
      if (--member.read_count == 0) member.writes_during_reads.clear();
      erase_if_unused(reads[index].vessel);
    }
    on_done(ranges.status());
  };
  auto pace_result =
      [this, on_read = std::move(on_read)](StatusOr<std::vector<VersionRange>> ranges) mutable {
        output_.run_when_uncongested(
            [on_read = std::move(on_read), ranges = std::move(ranges)]() mutable {
              on_read(std::move(ranges));
            });
      };
  context_.history.read_versions(std::move(queries), scope_.guard(std::move(pace_result)));
}

void MemberTable::prefetch_slots(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) members_.prefetch(vessel);
}

void MemberTable::prefetch_members(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels)
    prefetch_bytes(find_member(vessel), offsetof(Member, first_unsent));
}

void MemberTable::prefetch_memberships(std::span<const VesselId> vessels) const {
  prefetch_slots(vessels);
  for (const VesselId vessel : vessels) prefetch_object(find_member(vessel));
  for (const VesselId vessel : vessels) {
    if (const Member* member = find_member(vessel)) prefetch_object(member->memberships.data());
  }
}

MemberTable::Member* MemberTable::find_member(VesselId vessel) const {
  const std::unique_ptr<Member>* member = members_.find(vessel);
  return member == nullptr ? nullptr : member->get();
}

void MemberTable::add_write(const VersionPtr& version, ClusterTime log_time) {
  Member* found = find_member(version->vessel);
  if (found == nullptr) return;
  Member& member = *found;
  if (member.read_count > 0)
    member.writes_during_reads.push_back({version->sequence, version->stamp});

  const Visibility visibility = classify_write(member, *version);
  const bool is_visible = visibility != Visibility::kNone;
  if (visibility == Visibility::kCorrection || (is_visible && version->is_event()))
    return queue_write(member, version, log_time, visibility == Visibility::kUrgent);
  if (!is_visible && !member.sent_head_stamp) return;

  // A live update is copied now, while it is in the processor's cache.
  send_unsent_write(member);
  output_.add_run({.vessel = version->vessel,
                   .time = version->stamp,
                   .first_sequence = version->sequence,
                   .log_time = log_time},
                  {&version, is_visible ? 1U : 0U}, !member.sent_head_stamp);
  member.sent_head_stamp = is_visible ? std::optional(version->stamp) : std::nullopt;
  output_.request_batched_flush();
}

MemberTable::Visibility MemberTable::classify_write(Member& member, const Version& version) {
  if (member.live_window.contains(version.stamp)) return Visibility::kUrgent;
  // A gateway hurries only writes that are 2 s in a viewer's past, and windows start 250 ms early.
  constexpr Milliseconds kMinCorrectionLead = 1750ms;
  const UniverseTime correction_time =
      version.is_event() ? kEndOfTime : version.stamp + kMinCorrectionLead;
  if (correction_time < member.min_window_start) return Visibility::kCorrection;
  Visibility visibility = Visibility::kNone;
  for (const Membership& membership : member.memberships) {
    if (membership.window.contains(version.stamp)) {
      member.live_window = membership.window;
      return Visibility::kUrgent;
    }
    if (correction_time < membership.window.start) {
      visibility = Visibility::kCorrection;
    } else if (version.stamp < membership.window.start) {
      return Visibility::kUrgent;
    }
  }
  return visibility;
}

void MemberTable::queue_write(Member& member, const VersionPtr& version, ClusterTime log_time,
                              bool is_urgent) {
  // No time and horizon select a version whose successor has the same stamp and pair time.
  const VersionPtr& unsent = member.unsent_version;
  const bool replaces_unsent =
      unsent && ((!member.is_unsent_urgent && !is_urgent) ||
                 (unsent->stamp == version->stamp && unsent->pair_time == version->pair_time));
  if (!replaces_unsent) {
    send_unsent_write(member);
    member.first_unsent = {version->sequence, version->stamp};
    member.first_unsent_log_time = log_time;
    if (!is_urgent) corrected_vessels_[1].push_back(version->vessel);
  }
  member.needs_attributes |= version->is_event() || !member.sent_head_stamp;
  member.unsent_version = version;
  member.sent_head_stamp = version->stamp;
  if (is_urgent && !std::exchange(member.is_unsent_urgent, true)) {
    urgent_vessels_.push_back(version->vessel);
    output_.request_batched_flush();
  }
}

void MemberTable::send_urgent_writes() {
  send_unsent_writes(urgent_vessels_);
  urgent_vessels_.clear();
}

void MemberTable::send_corrections() {
  send_unsent_writes(corrected_vessels_[0]);
  corrected_vessels_[0].clear();
  std::swap(corrected_vessels_[0], corrected_vessels_[1]);
}

void MemberTable::send_unsent_write(Member& member) {
  const VersionPtr version = std::exchange(member.unsent_version, nullptr);
  if (!version) return;
  member.is_unsent_urgent = false;
  output_.add_run({.vessel = version->vessel,
                   .time = member.first_unsent.stamp,
                   .first_sequence = member.first_unsent.sequence,
                   .log_time = member.first_unsent_log_time},
                  {&version, 1}, std::exchange(member.needs_attributes, false));
}

void MemberTable::send_unsent_writes(std::span<const VesselId> vessels) {
  absl::InlinedVector<Member*, kPrefetchBatchSize> members;
  for (size_t start = 0; start < vessels.size(); start += kPrefetchBatchSize, members.clear()) {
    const auto batch = vessels.subspan(start, std::min(kPrefetchBatchSize, vessels.size() - start));
    prefetch_slots(batch);
    for (const VesselId vessel : batch) {
      if (Member* member = find_member(vessel)) prefetch_object(members.emplace_back(member));
    }
    for (const Member* member : members) prefetch_object(member->unsent_version.get());
    for (Member* member : members) send_unsent_write(*member);
  }
}

void MemberTable::send_range(const MemberRead& read, VersionRange range) {
  Member& member = *find_member(read.vessel);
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
  output_.add_run({.cause = read.subscription_id == 0 ? RunCause::kFetch : RunCause::kContact,
                   .vessel = read.vessel,
                   .time = read.interval.start,
                   .next_stamp = range.next_stamp,
                   .subscription_id = read.subscription_id},
                  range.versions);
}

void MemberTable::erase_if_unused(VesselId vessel) {
  const Member& member = *find_member(vessel);
  if (member.memberships.empty() && member.read_count == 0) members_.erase(vessel);
}

}  // namespace subspace
