#include "scene/stream/member_table.h"

#include <algorithm>

#include "common/path_counter.h"
#include "common/prefetch.h"
#include "common/time_slice.h"

namespace subspace {
namespace {

constexpr size_t kUpdatesPerStep = 16;
// Two-vessel writes are kept apart until their lane has used this many windows.
constexpr size_t kPairWriteWindowCount = 2;

Lane get_lane(WritePriority priority) {
  return priority == WritePriority::kEvent ? Lane::kEvents : Lane::kUpdates;
}

}  // namespace

MemberTable::MemberTable(FeedServerContext& context, const std::vector<ShardId>& shards,
                         FeedOutput& output)
    : context_(context),
      shards_(shards),
      output_(output),
      update_timer_(context.loop, [this] { send_update_slice(); }, SchedulingClass::kFeed) {}

MemberTable::~MemberTable() {
  members_.visit_entries([this](VesselId vessel, const std::unique_ptr<Member>& member) {
    context_.members.unlink_member(vessel, *member);
  });
}

Member::Change MemberTable::add_membership(VesselId vessel, const SceneMembership& membership) {
  std::unique_ptr<Member>& member = members_[vessel];
  if (!member) {
    member = std::make_unique<Member>(*this);
    context_.members.link_member(vessel, *member);
  }
  return member->add_membership(membership);
}

void MemberTable::remove_membership(VesselId vessel, uint64_t subscription_id) {
  Member& member = *find_entry(vessel);
  member.remove_membership(subscription_id);
  erase_if_unused(vessel, member);
}

void MemberTable::prefetch_memberships(std::span<const VesselId> vessels) const {
  prefetch_slots(vessels);
  for (const VesselId vessel : vessels) context_.members.prefetch_member(vessel, 0);
  for (const VesselId vessel : vessels) prefetch_object(find_entry(vessel));
  for (const VesselId vessel : vessels) {
    if (const Member* member = find_entry(vessel)) member->prefetch_memberships();
  }
}

void MemberTable::resume_members(std::span<const VesselId> written_vessels) {
  members_.visit_entries([](VesselId, const std::unique_ptr<Member>& member) {
    member->sent_head_stamp = kEndOfTime;
  });
  internal::MissedWrites& missed = *output_.get_update().mutable_missed_writes();
  for (const VesselId vessel : written_vessels) {
    Member* member = find_entry(vessel);
    if (member == nullptr || member->sent_head_stamp != kEndOfTime) continue;
    missed.add_vessel_ids(vessel.value);
    member->sent_head_stamp.reset();
    // The head spares live viewers a fetch.
    const VersionPtr head = context_.history.find_head(vessel);
    if (!head) continue;
    member->sent_head_stamp = head->stamp;
    member->unsent = {.version = head,
                      .priority = WritePriority::kUpdate,
                      .needs_attributes = true,
                      .first_sequence = head->sequence,
                      .first_stamp = head->stamp};
    enqueue_member(vessel, *member, WritePriority::kUpdate);
  }
}

const Member* MemberTable::find_member(VesselId vessel) const {
  const Member* member = find_entry(vessel);
  return member != nullptr && member->has_memberships() ? member : nullptr;
}

void MemberTable::send_contact(Lane lane, VesselId vessel, uint64_t subscription_id,
                               UniverseTime first_contact) {
  const RunHeader header{.cause = RunCause::kContact,
                         .vessel = vessel,
                         .time = first_contact,
                         .subscription_id = subscription_id};
  Member& member = *find_entry(vessel);
  // The gateway ignores the unsent write if this is its first contact of the vessel.
  const bool needs_head = member.unsent.version || !member.has_sent_versions(first_contact);
  // Otherwise it holds an older head, which a scene that is already confirmed must not gain.
  send_unsent_write(lane, member);
  if (needs_head) {
    // A removed vessel has no head, but is a member at the times before its removal.
    if (const VersionPtr head = context_.history.find_head(vessel))
      return send_versions(lane, header, {&head, 1});
  }
  output_.add_run(lane, header, {});
}

void MemberTable::add_contact(VesselId vessel, uint64_t subscription_id,
                              UniverseTime first_contact) {
  Member& member = *find_entry(vessel);
  if (can_bypass_queue(member))
    return send_contact(Lane::kUpdates, vessel, subscription_id, first_contact);
  SUBSPACE_COUNT_PATH("feed_contact_queued");
  member.mark_contact_unsent(subscription_id);
  // After a separation or an undock, the contact is one half of a two-vessel write.
  const VersionPtr head = context_.history.find_head(vessel);
  const bool is_unresolved = head && head->pair_time >= resolved_time_;
  enqueue_member(vessel, member, is_unresolved ? WritePriority::kEvent : WritePriority::kUpdate);
}

void MemberTable::send_versions(Lane lane, const RunHeader& header,
                                std::span<const VersionPtr> versions) {
  Member& member = *find_entry(header.vessel);
  send_unsent_write(lane, member);
  if (header.next_stamp == kEndOfTime)
    member.sent_head_stamp = versions.empty() ? kEndOfTime : versions.back()->stamp;
  output_.add_run(lane, header, versions);
}

MemberTable::NextStamps::iterator MemberTable::begin_read(VesselId vessel) {
  find_entry(vessel)->has_pending_read = true;
  return next_stamps_.emplace(vessel, kEndOfTime);
}

UniverseTime MemberTable::end_read(NextStamps::iterator read) {
  const auto [vessel, next_stamp] = *read;
  next_stamps_.erase(read);
  Member& member = *find_entry(vessel);
  member.has_pending_read = next_stamps_.contains(vessel);
  erase_if_unused(vessel, member);
  return next_stamp;
}

void MemberTable::prefetch_slots(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels) members_.prefetch(vessel);
}

void MemberTable::prefetch_members(std::span<const VesselId> vessels) const {
  for (const VesselId vessel : vessels)
    prefetch_bytes(find_entry(vessel), Member::kLiveUpdateBytes);
}

void MemberTable::add_write(Member& member, AppliedWrite& write) {
  if (!is_streaming_ || !std::ranges::binary_search(shards_, write.get_shard())) return;
  const VersionPtr& version = write.get_version();
  if (member.has_pending_read) {
    for (auto [entry, end] = next_stamps_.equal_range(version->vessel); entry != end; ++entry)
      entry->second = std::min(entry->second, version->stamp);
  }
  UnsentWrite& unsent = member.unsent;
  const RunHeader header{.vessel = version->vessel,
                         .time = version->stamp,
                         .first_sequence = version->sequence,
                         .log_time = context_.write_log_time};

  const Visibility visibility = member.classify_stamp(version->stamp);
  if (visibility == Visibility::kAfterAllWindows) {
    if (!std::exchange(member.sent_head_stamp, std::nullopt)) return;
    send_unsent_output(Lane::kEvents, version->vessel, member);
    return output_.add_run(Lane::kEvents, header, {});
  }

  const WritePriority priority = choose_priority(member, *version, visibility);
  const bool needs_attributes = version->is_event() || !member.sent_head_stamp;
  const bool has_base =
      std::exchange(member.sent_head_stamp, version->stamp).value_or(kEndOfTime) != kEndOfTime;
  if (unsent.version && should_send_separately(unsent, *version, priority))
    send_unsent_output(get_lane(std::max(unsent.priority, priority)), version->vessel, member);

  if (unsent.version) {
    context_.statistics.coalesced_write_count += unsent.priority == WritePriority::kUpdate;
    unsent.has_several_pair_times |= unsent.version->pair_time != version->pair_time;
    unsent.difference_run.clear();
  } else if (priority == WritePriority::kUpdate && can_bypass_queue(member)) {
    // The version is copied now, while it is in the processor's cache.
    if (has_base && write.has_difference())
      return output_.add_difference_run(Lane::kUpdates, write.get_difference_run());
    return output_.add_run(Lane::kUpdates, header, {&version, 1}, needs_attributes);
  } else {
    unsent = {.first_sequence = version->sequence,
              .first_stamp = version->stamp,
              .first_log_time = context_.write_log_time};
    // A whole version takes several times the credit, so a queue of those would not drain.
    if (priority == WritePriority::kUpdate && has_base && write.has_difference())
      unsent.difference_run = write.get_difference_run();
  }
  unsent.version = version;
  unsent.priority = std::max(unsent.priority, priority);
  unsent.needs_attributes |= needs_attributes;
  enqueue_member(version->vessel, member, unsent.priority);
}

bool MemberTable::has_unsent_writes() const {
  return !events_.is_empty() || !updates_.is_empty() ||
         std::ranges::any_of(corrections_, [](const auto& vessels) { return !vessels.empty(); });
}

bool MemberTable::has_unsent_writes(VesselId vessel) const {
  const Member& member = *find_entry(vessel);
  return member.unsent.version || member.has_unsent_contacts();
}

void MemberTable::send_unsent_writes(VesselId vessel) {
  send_unsent_output(Lane::kLoads, vessel, *find_entry(vessel));
}

ClusterTime MemberTable::send_events(ClusterTime resolved_time) {
  while (!events_.is_empty() && output_.has_credit(Lane::kEvents))
    dequeue_member(events_.pop_item().vessel, WritePriority::kEvent);
  resolved_time_ = resolved_time;
  return events_.is_empty() ? resolved_time : events_.get_oldest_item().resolved_time;
}

void MemberTable::schedule_sends() {
  if (!events_.is_empty()) output_.request_batched_flush();
  if (!updates_.is_empty() && !update_timer_.is_running() && output_.has_credit(Lane::kUpdates))
    update_timer_.start(0ms);
}

void MemberTable::start_reports(ClusterTime log_time, ClusterTime matched_time) {
  is_streaming_ = true;
  correction_log_times_.fill(log_time);
  queued_time_ = matched_time;
}

void MemberTable::prepare_report(ClusterTime log_time, ClusterTime matched_time) {
  queued_time_ = std::min(matched_time, std::exchange(correction_log_times_[0], log_time));
  std::ranges::rotate(correction_log_times_, correction_log_times_.begin() + 1);
  prefetch_slots(corrections_[0]);
  for (const VesselId vessel : corrections_[0])
    dequeue_member(vessel, WritePriority::kDelayedCorrection);
  corrections_[0].clear();
  std::ranges::rotate(corrections_, corrections_.begin() + 1);
}

ClusterTime MemberTable::get_resume_timestamp(SizeClass max_size_class) const {
  ClusterTime time = queued_time_;
  for (SizeClass size_class = 0; size_class <= max_size_class; ++size_class) {
    for (const auto* queue : {&events_, &updates_}) {
      if (const QueuedWrite* write = queue->find_oldest_item(size_class))
        time = std::min(time, write->queued_time);
    }
  }
  return time;
}

Member* MemberTable::find_entry(VesselId vessel) const {
  const std::unique_ptr<Member>* member = members_.find(vessel);
  return member == nullptr ? nullptr : member->get();
}

void MemberTable::erase_if_unused(VesselId vessel, Member& member) {
  if (member.has_memberships() || member.has_pending_read ||
      std::ranges::min(member.queued_size_classes) != Member::kNotQueued)
    return;
  context_.members.unlink_member(vessel, member);
  members_.erase(vessel);
}

// Only a series of corrections gains from a delay. A single one may well come from the viewers' own
// subspace, from a pilot who has just left a warp.
WritePriority MemberTable::choose_priority(Member& member, const Version& version,
                                           Visibility visibility) {
  if (version.is_event()) return WritePriority::kEvent;
  if (visibility == Visibility::kInWindow) return WritePriority::kUpdate;
  if (context_.write_log_time < member.next_correction_time || member.unsent.version)
    return WritePriority::kDelayedCorrection;
  member.next_correction_time = context_.write_log_time + lag::kMaxCorrectionDelay;
  return WritePriority::kUpdate;
}

bool MemberTable::should_send_separately(const UnsentWrite& unsent, const Version& next,
                                         WritePriority next_priority) const {
  if (unsent.version->pair_time != next.pair_time)
    return output_.has_credit(Lane::kEvents, kPairWriteWindowCount);
  // No time and low watermark select a version whose successor has the same stamp and pair time.
  if (unsent.version->stamp == next.stamp) return false;
  const WritePriority priority = std::max(unsent.priority, next_priority);
  // A queued update must not overtake those of smaller scenes.
  if (priority == unsent.priority && priority != WritePriority::kEvent) return false;
  return output_.has_credit(get_lane(priority));
}

bool MemberTable::can_bypass_queue(const Member& member) const {
  return updates_.is_empty() && !member.has_unsent_contacts() && output_.has_credit(Lane::kUpdates);
}

void MemberTable::enqueue_member(VesselId vessel, Member& member, WritePriority priority) {
  const bool is_delayed = priority == WritePriority::kDelayedCorrection;
  const SizeClass size_class = is_delayed ? 0 : member.get_size_class();
  // A member that has joined a smaller scene is queued again, or that scene would lag unreported.
  SizeClass& queued_size_class = member.queued_size_classes[static_cast<size_t>(priority)];
  if (queued_size_class <= size_class) return;
  queued_size_class = size_class;
  if (is_delayed) return corrections_.back().push_back(vessel);
  (priority == WritePriority::kEvent ? events_ : updates_)
      .push_item(size_class, {vessel, queued_time_, resolved_time_});
  schedule_sends();
}

void MemberTable::dequeue_member(VesselId vessel, WritePriority priority) {
  Member* found = find_entry(vessel);
  // It was queued twice.
  if (found == nullptr) return;
  Member& member = *found;
  member.queued_size_classes[static_cast<size_t>(priority)] = Member::kNotQueued;
  if (!member.has_memberships()) {
    erase_if_unused(vessel, member);
  } else if (priority != WritePriority::kDelayedCorrection) {
    send_unsent_output(get_lane(priority), vessel, member);
  } else if (member.unsent.version && member.unsent.priority == priority) {
    member.next_correction_time = context_.write_log_time + lag::kMaxCorrectionDelay;
    member.unsent.priority = WritePriority::kUpdate;
    enqueue_member(vessel, member, WritePriority::kUpdate);
  }
}

// The gateway ignores a write to a vessel until it has a contact of it.
void MemberTable::send_unsent_output(Lane lane, VesselId vessel, Member& member) {
  member.take_unsent_contacts([&](const SceneMembership& membership) {
    send_contact(lane, vessel, membership.subscription_id, membership.first_contact);
  });
  send_unsent_write(lane, member);
}

void MemberTable::send_unsent_write(Lane lane, Member& member) {
  const UnsentWrite& unsent = member.unsent;
  if (!unsent.version) return;
  const VersionPtr version = std::exchange(member.unsent.version, nullptr);
  if (!unsent.difference_run.empty())
    return output_.add_difference_run(lane, std::exchange(member.unsent.difference_run, {}));
  RunHeader header{.vessel = version->vessel,
                   .time = unsent.first_stamp,
                   .first_sequence = unsent.first_sequence,
                   .log_time = unsent.first_log_time};
  if (unsent.has_several_pair_times) {
    SUBSPACE_COUNT_PATH("feed_pair_writes_coalesced");
    // Some low watermark selects a skipped version. A separate run leaves those as a gap, or a
    // viewer would fall back to the version before them and show half of a two-vessel write.
    output_.add_run(lane, header, {});
    header.time = version->stamp;
    header.first_sequence = version->sequence;
  }
  output_.add_run(lane, header, {&version, 1}, unsent.needs_attributes);
}

void MemberTable::send_update_slice() {
  const TimeSlice slice(context_.loop);
  while (!updates_.is_empty() && output_.has_credit(Lane::kUpdates)) {
    std::array<VesselId, kUpdatesPerStep> buffer;
    const auto vessels = std::span(buffer).first(std::min(buffer.size(), updates_.get_size()));
    for (VesselId& vessel : vessels) vessel = updates_.pop_item().vessel;
    prefetch_unsent_writes(vessels);
    for (const VesselId vessel : vessels) dequeue_member(vessel, WritePriority::kUpdate);
    if (slice.has_expired()) return schedule_sends();
  }
}

// A write that has waited for credit has left the cache.
void MemberTable::prefetch_unsent_writes(std::span<const VesselId> vessels) const {
  prefetch_slots(vessels);
  for (const VesselId vessel : vessels) prefetch_object(find_entry(vessel));
  for (const VesselId vessel : vessels) {
    const Member* member = find_entry(vessel);
    if (member == nullptr) continue;
    prefetch_object(member->unsent.version.get());
    prefetch_bytes(member->unsent.difference_run.data(), member->unsent.difference_run.size());
  }
  for (const VesselId vessel : vessels) {
    const Member* member = find_entry(vessel);
    if (member != nullptr && member->unsent.version && member->unsent.difference_run.empty())
      prefetch_bytes(member->unsent.version->payload.data(),
                     member->unsent.version->payload.size());
  }
}

}  // namespace subspace
