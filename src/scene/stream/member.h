#pragma once

#include <array>
#include <optional>
#include <string>
#include <utility>

#include <boost/container/devector.hpp>

#include "history/reads/queries.h"
#include "scene/stream/size_class_queue.h"

namespace subspace {

class MemberTable;

struct SceneMembership {
  uint64_t subscription_id = 0;
  TimeInterval window;
  UniverseTime first_contact;
  // That of the scene when the vessel joined it. Empty for a watch.
  std::optional<SizeClass> size_class;
  bool is_contact_unsent = false;
};

// Where a stamp lies relative to the windows of a vessel's memberships.
enum class Visibility : uint8_t { kAfterAllWindows, kBeforeWindow, kInWindow };

enum class WritePriority : uint8_t { kDelayedCorrection, kUpdate, kEvent };

// Successive writes to one vessel, of which the gateway will get only the last.
struct UnsentWrite {
  // Null if there is no such write.
  VersionPtr version;
  WritePriority priority = WritePriority::kDelayedCorrection;
  // Whether the gateway may lack the attributes of `version`.
  bool needs_attributes = false;
  bool has_several_pair_times = false;
  uint64_t first_sequence = 0;
  UniverseTime first_stamp;
  ClusterTime first_log_time;
  // Empty unless the write is a single update of a head that the gateway has been sent.
  std::string difference_run;
};

// What one feed knows about a vessel that belongs to some of its scenes and watches.
class Member {
 public:
  // Covers the fields that a live update reads.
  static constexpr size_t kLiveUpdateBytes = 72;

  explicit Member(MemberTable& owner) : table(owner) {}

  enum class Change { kNone, kAdded, kEarlierContact };
  Change add_membership(const SceneMembership& membership);
  // The last one takes with it all knowledge of what the gateway holds.
  void remove_membership(uint64_t subscription_id);
  bool has_memberships() const { return !memberships_.empty(); }
  void prefetch_memberships() const;

  void mark_contact_unsent(uint64_t subscription_id);
  bool has_unsent_contacts() const { return has_unsent_contacts_; }
  // Calls `send` with each membership that is so marked, and clears the marks.
  void take_unsent_contacts(const auto& send) {
    if (!std::exchange(has_unsent_contacts_, false)) return;
    for (SceneMembership& membership : memberships_) {
      if (std::exchange(membership.is_contact_unsent, false)) send(membership);
    }
  }

  // That of its smallest scene; zero if it is only watched.
  SizeClass get_size_class() const { return size_class_.value_or(0); }
  // `stamp` never decreases from call to call.
  Visibility classify_stamp(UniverseTime stamp) {
    if (stamp >= visibility_end_) update_visibility(stamp);
    return visibility_;
  }
  // Whether the gateway probably holds the versions from `time` on.
  bool has_sent_versions(UniverseTime time) const;

 private:
  // Scenes close in about the order of their ids, and a vessel at a busy site is in hundreds.
  using Memberships = boost::container::devector<SceneMembership>;

  Memberships::iterator find_position(uint64_t subscription_id);
  void update_visibility(UniverseTime stamp);
  void lower_size_class(std::optional<SizeClass> size_class);

  // Stamps before `visibility_end_` have `visibility_`, so most writes load no membership.
  UniverseTime visibility_end_ = kStartOfTime;
  Visibility visibility_ = Visibility::kAfterAllWindows;
  std::optional<SizeClass> size_class_;
  bool has_unsent_contacts_ = false;

 public:
  static constexpr SizeClass kNotQueued = kMaxSizeClass + 1;
  // Indexed by WritePriority: the size class under which it was last queued.
  std::array<SizeClass, 3> queued_size_classes{kNotQueued, kNotQueued, kNotQueued};
  // Whether a read of the store awaits its next write.
  bool has_pending_read = false;
  MemberTable& table;
  // In the MemberDirectory.
  Member* next = nullptr;
  // Set while the gateway may take some version for the head. kEndOfTime if its stamp is unknown.
  std::optional<UniverseTime> sent_head_stamp;
  // A correction before this log time is delayed.
  ClusterTime next_correction_time;
  UnsentWrite unsent;
  Member* previous = nullptr;

 private:
  // Sorted by subscription id.
  Memberships memberships_;
};

}  // namespace subspace
