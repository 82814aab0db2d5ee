#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/id_map.h"
#include "feed/lag_bounds.h"
#include "scene/stream/applied_write.h"
#include "scene/stream/feed_output.h"
#include "scene/stream/member.h"

namespace subspace {

// The vessels that one feed streams. Invariant: once the gateway has been sent a version without a
// next_stamp, it is told of the vessel's next write. All else it can fetch.
//
// A write that finds no credit stays with its member, where the next write replaces it. The queues
// therefore hold each vessel about once, however far the gateway falls behind.
class MemberTable {
 public:
  // For each unfinished read of the store, the stamp of its vessel's first write since it began.
  using NextStamps = std::multimap<VesselId, UniverseTime>;

  // `shards` is the feed's current, sorted list.
  MemberTable(FeedServerContext& context, const std::vector<ShardId>& shards, FeedOutput& output);
  ~MemberTable();

  Member::Change add_membership(VesselId vessel, const SceneMembership& membership);
  void remove_membership(VesselId vessel, uint64_t subscription_id);
  // Overlaps the cache misses of adding or removing a membership of each.
  void prefetch_memberships(std::span<const VesselId> vessels) const;
  // The gateway keeps the heads that it has from a previous feed, except those of
  // `written_vessels`, which may repeat.
  void resume_members(std::span<const VesselId> written_vessels);

  // Null unless `vessel` has a membership.
  const Member* find_member(VesselId vessel) const;
  // Reports a contact without a read, after the unsent writes of `vessel`. The gateway fetches any
  // version that it lacks.
  void send_contact(Lane lane, VesselId vessel, uint64_t subscription_id,
                    UniverseTime first_contact);
  // The same for a contact that a write has caused, which waits for credit like the write.
  void add_contact(VesselId vessel, uint64_t subscription_id, UniverseTime first_contact);
  // Sends recorded versions of a member. `header.next_stamp` must reflect every write so far.
  void send_versions(Lane lane, const RunHeader& header, std::span<const VersionPtr> versions);

  // A background read misses later writes, so they are recorded to correct its next_stamp. The
  // second returns kEndOfTime if there was none.
  NextStamps::iterator begin_read(VesselId vessel);
  UniverseTime end_read(NextStamps::iterator read);

  // The first of these waits for no load.
  void prefetch_slots(std::span<const VesselId> vessels) const;
  void prefetch_members(std::span<const VesselId> vessels) const;
  // `member` is this table's entry for the written vessel.
  void add_write(Member& member, AppliedWrite& write);

  // These three include contacts. The last sends them ahead of their turn.
  bool has_unsent_writes() const;
  bool has_unsent_writes(VesselId vessel) const;
  void send_unsent_writes(VesselId vessel);
  // Sends the events for which there is credit. Returns the replicas' `resolved_time` if no event
  // is left, and otherwise an earlier one that covers none of them.
  ClusterTime send_events(ClusterTime resolved_time);
  bool has_unsent_events() const { return !events_.is_empty(); }
  void schedule_sends();

  // Writes are ignored until the first. Call the second before each report, which releases the
  // corrections from before the previous one. The replicas have applied every write before
  // `log_time`, and the matcher has reported the contacts of those before `matched_time`.
  void start_reports(ClusterTime log_time, ClusterTime matched_time);
  void prepare_report(ClusterTime log_time, ClusterTime matched_time);
  // Every write with a lower log time has been sent or queued for credit, with its contacts.
  ClusterTime get_queued_time() const { return queued_time_; }
  // Every such write has been sent, if its vessel is in a scene up to `max_size_class`.
  ClusterTime get_resume_timestamp(SizeClass max_size_class) const;

 private:
  struct QueuedWrite {
    VesselId vessel;
    // Both cover no write that was queued with or after this one.
    ClusterTime queued_time;
    ClusterTime resolved_time;
  };

  // A member without memberships stays in the table until it has no read and is in no queue.
  Member* find_entry(VesselId vessel) const;
  void erase_if_unused(VesselId vessel, Member& member);
  WritePriority choose_priority(Member& member, const Version& version, Visibility visibility);
  bool should_send_separately(const UnsentWrite& unsent, const Version& next,
                              WritePriority next_priority) const;
  bool can_bypass_queue(const Member& member) const;
  void enqueue_member(VesselId vessel, Member& member, WritePriority priority);
  void dequeue_member(VesselId vessel, WritePriority priority);
  void send_unsent_output(Lane lane, VesselId vessel, Member& member);
  void send_unsent_write(Lane lane, Member& member);
  void send_update_slice();
  void prefetch_unsent_writes(std::span<const VesselId> vessels) const;

  FeedServerContext& context_;
  const std::vector<ShardId>& shards_;
  FeedOutput& output_;
  bool is_streaming_ = false;
  NextStamps next_stamps_;
  IdMap<VesselId, std::unique_ptr<Member>> members_;
  SizeClassQueue<QueuedWrite> events_;
  SizeClassQueue<QueuedWrite> updates_;
  // The first list is released next.
  std::array<std::vector<VesselId>, lag::kReportsPerCorrection> corrections_;
  // No correction in the list of the same index has a lower log time.
  std::array<ClusterTime, lag::kReportsPerCorrection> correction_log_times_;
  ClusterTime queued_time_;
  ClusterTime resolved_time_;
  Timer update_timer_;
};

}  // namespace subspace
