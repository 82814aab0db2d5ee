#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "common/id_map.h"
#include "scene/feed_output.h"

namespace subspace {

// A read of recorded versions: for a new member of a scene, or with no subscription for a Fetch.
struct MemberRead {
  VesselId vessel;
  TimeInterval interval;
  uint64_t subscription_id = 0;
};

// The vessels that one feed streams. Invariant: once the gateway has been sent a version without a
// next_stamp, it is told of the vessel's next write. All else it can fetch.
class MemberTable {
 public:
  MemberTable(FeedServerContext& context, FeedOutput& output)
      : context_(context), output_(output), scope_(context.loop) {}

  enum class Change { kNone, kAdded, kEarlierContact };
  Change add_membership(VesselId vessel, uint64_t subscription_id, TimeInterval window,
                        UniverseTime first_contact);
  void remove_membership(VesselId vessel, uint64_t subscription_id);
  // The gateway keeps the heads that it has from a previous feed, except those of
  // `written_vessels`.
  void resume_members(std::span<const VesselId> written_vessels);

  // Overlaps the cache misses of adding or removing a membership of each.
  void prefetch_memberships(std::span<const VesselId> vessels) const;

  // Whether the gateway probably holds the versions of the member `vessel` from `time` on.
  bool has_sent_versions(VesselId vessel, UniverseTime time) const;
  // Reports a contact without a read. The gateway fetches any version that it lacks.
  void send_contact(VesselId vessel, uint64_t subscription_id, UniverseTime first_contact);
  // Sends one run per read. `on_done` may run before the call returns.
  void send_versions(std::span<const MemberRead> reads, Callback<void(Status)> on_done);

  // The first of these waits for no load.
  void prefetch_slots(std::span<const VesselId> vessels) const;
  void prefetch_members(std::span<const VesselId> vessels) const;
  // Does nothing unless the vessel is a member.
  void add_write(const VersionPtr& version, ClusterTime log_time);
  // Events, and updates stamped within a window.
  void send_urgent_writes();
  // Updates stamped before a window; only the newest of each vessel is sent. Each call sends those
  // that were queued before the previous call.
  void send_corrections();
  void send_unsent_writes(std::span<const VesselId> vessels);

 private:
  struct Membership {
    uint64_t subscription_id;
    TimeInterval window;
    UniverseTime first_contact;
  };

  struct WritePosition {
    uint64_t sequence = 0;
    UniverseTime stamp;
  };

  struct Member {
    // Empty, or the window of one membership. A live write then does not load `memberships`.
    TimeInterval live_window;
    // No membership starts earlier. It does the same for a correction. Zero if there is none.
    UniverseTime min_window_start;
    // Set while the gateway may take some version for the head. kEndOfTime if its stamp is unknown.
    std::optional<UniverseTime> sent_head_stamp;
    VersionPtr unsent_version;
    bool is_unsent_urgent = false;
    // Whether the gateway may lack the attributes of `unsent_version`.
    bool needs_attributes = false;
    uint32_t read_count = 0;

    // Most writes read none of the members from here on.
    // The first write that was coalesced into `unsent_version`.
    WritePosition first_unsent;
    ClusterTime first_unsent_log_time;
    // A background read misses later writes, so they are recorded to correct its next_stamp.
    std::vector<WritePosition> writes_during_reads;
    // Sorted by subscription id.
    std::vector<Membership> memberships;
  };

  enum class Visibility { kNone, kCorrection, kUrgent };
  static Visibility classify_write(Member& member, const Version& version);
  void queue_write(Member& member, const VersionPtr& version, ClusterTime log_time, bool is_urgent);
  void send_unsent_write(Member& member);
  Member* find_member(VesselId vessel) const;
  void send_range(const MemberRead& read, VersionRange range);
  void erase_if_unused(VesselId vessel);

  FeedServerContext& context_;
  FeedOutput& output_;
  IdMap<VesselId, std::unique_ptr<Member>> members_;
  std::vector<VesselId> urgent_vessels_;
  // The first list is sent next.
  std::array<std::vector<VesselId>, 2> corrected_vessels_;
  TaskScope scope_;
};

}  // namespace subspace
