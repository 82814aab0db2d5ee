#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "view/bound_filter.h"
#include "view/view_context.h"

namespace subspace {

// Where the members of a scene are during about one second, relative to its centre.
struct CrowdSlice {
  TimeInterval interval;
  StateVector middle_centre;
  // Parallel to the crowd's members. Each contains its member in every version that any horizon
  // from now on selects, and only grows. It is infinite if the position is unknown.
  std::vector<BoundingSphere> bounds;
  // False again while missed writes are fetched.
  bool is_ready = false;
  // Until it is ready: the members whose versions are being fetched.
  std::vector<uint32_t> unfetched_indexes;
  // Notified when `is_ready` changes, and when a member jumps or has an event.
  Signal change_signal;
};

// A new member, or a write that may be anything but an update that continues the member's motion.
struct CrowdEvent {
  UniverseTime stamp;
  uint32_t member_index = 0;
  // An update that has moved the member out of its bound.
  bool is_jump = false;
};

// Locates the members of a large scene once for all its viewers. Each of them then follows only the
// members near it, so a crowd of n pilots costs n, not n squared.
class Crowd final : private VesselObserver {
 public:
  Crowd(ViewContext& context, SubscriptionPtr scene);
  ~Crowd() override;

  // A slice that contains `time`. A new one is built in the background.
  std::shared_ptr<CrowdSlice> get_slice(UniverseTime time);
  // Extends the ready slices to the members that the scene has gained.
  void add_new_members();

  // Unlike the scene's members, they name each vessel once.
  std::span<const Subscription::Member> get_members() const { return members_; }
  uint64_t get_event_count() const { return dropped_event_count_ + events_.size(); }
  // Those after the first `event_count`. Empty if some of them have been dropped.
  std::optional<std::span<const CrowdEvent>> get_events_after(uint64_t event_count) const;

 private:
  void on_write(uint32_t index, UniverseTime stamp, const HeldVersion* version) override;

  void add_event(const CrowdEvent& event);
  void add_member(const Subscription::Member& member);

  void build_slices();
  // Returns how many members it examined.
  size_t append_bounds(CrowdSlice& slice, size_t max_count);
  // Returns false if versions have to be fetched first.
  bool bound_member(CrowdSlice& slice, uint32_t index);
  BoundingSphere bound_version(const CrowdSlice& slice, const HeldVersion& version) const;

  ViewContext& context_;
  SubscriptionPtr scene_;
  // How many of the scene's members are in `members_`.
  size_t added_count_ = 0;
  // They report their writes here.
  std::vector<Subscription::Member> members_;
  std::vector<CrowdEvent> events_;
  uint64_t dropped_event_count_ = 0;
  std::vector<std::shared_ptr<CrowdSlice>> slices_;
  Timer build_timer_;
};

}  // namespace subspace
