#pragma once

#include <memory>
#include <vector>

#include "view/view_context.h"

namespace subspace {

// Where the members of a scene are during about one second, relative to its centre.
struct CrowdSlice {
  // A sphere that contains the member in every version that any horizon from now on selects.
  struct Bound {
    float x = 0;
    float y = 0;
    float z = 0;
    // Negative infinity if the member is not in the scene, and infinity if its position is unknown.
    float radius_m = -std::numeric_limits<float>::infinity();
  };

  TimeInterval interval;
  StateVector middle_centre;
  // Parallel to the scene's members. They only grow.
  std::vector<Bound> bounds;
  // False again while missed writes are fetched.
  bool is_ready = false;
  bool was_ready = false;
  // Until it is ready: the members whose versions are being fetched.
  std::vector<uint32_t> unfetched_indexes;
  // Since it first became ready: the members that were added or whose bound grew.
  std::vector<uint32_t> grown_indexes;
  // Notified when `is_ready` changes, and when a member jumps.
  Signal change_signal;
};

// Locates the members of a large scene once for all its viewers. Each of them then follows only the
// members near it, so a crowd of n pilots costs n, not n squared.
class Crowd final : private VesselObserver {
 public:
  Crowd(ViewContext& context, SubscriptionPtr scene);
  ~Crowd() override;

  // A slice that contains `time`. A new one is built in the background.
  std::shared_ptr<CrowdSlice> get_slice(UniverseTime time);
  // Extends a ready slice to the members that the scene has gained.
  void add_new_members(CrowdSlice& slice);

 private:
  void on_write(uint32_t index, UniverseTime stamp, const HeldVersion* version) override;

  void build_slices();
  // Returns how many members it examined.
  size_t append_bounds(CrowdSlice& slice, size_t max_count);
  // Returns false if versions have to be fetched first.
  bool bound_member(CrowdSlice& slice, uint32_t index);
  CrowdSlice::Bound bound_version(const CrowdSlice& slice, const HeldVersion& version) const;

  ViewContext& context_;
  SubscriptionPtr scene_;
  // The first members of the scene report their writes here.
  uint32_t observed_count_ = 0;
  std::vector<std::shared_ptr<CrowdSlice>> slices_;
  Timer build_timer_;
};

}  // namespace subspace
