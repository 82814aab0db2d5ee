#pragma once

#include <span>

#include "common/hash_map.h"
#include "common/timer.h"
#include "index/scene_index.h"
#include "model/version.h"

namespace subspace {

// Finds the open scenes that written vessels meet. An update that stays close to the orbit on which
// its vessel was last matched is deferred, so a burn costs about two index queries a second.
class WriteMatcher {
 public:
  // Receives the vessel's head. It may repeat a vessel, and must not call the matcher.
  using ContactCallback = Callback<void(const VersionPtr& head, UniverseTime first_contact)>;

  WriteMatcher(EventLoop& loop, const SolarSystem& system);

  // Returns the key of the scene, which is never zero.
  uint64_t add_scene(const Tube& tube, ContactCallback on_contact);
  void set_scene_radius(uint64_t key, double radius_m);
  void remove_scene(uint64_t key);

  void add_write(const VersionPtr& version);
  // Matches the deferred updates that meet one of these scenes.
  void match_deferred_writes(std::span<const uint64_t> scene_keys);
  void discard_writes(Callback<bool(VesselId)> is_discarded);

  uint64_t get_query_count() const { return query_count_; }

 private:
  struct Scene {
    Tube tube;
    ContactCallback on_contact;
  };

  // The distances from a body between which an orbit stays.
  struct RadialRange {
    BodyId body;  // zero if the orbit may escape
    double min_m = 0;
    double max_m = 0;
  };

  // A vessel that was written within the last batch interval.
  struct ActiveVessel {
    // Contains every deferred version before the head, while that version was in effect.
    Tube tube;
    VersionPtr head;
    bool is_head_deferred = false;
    RadialRange head_range;
  };

  // Each timer tick matches one partition, which spreads a batch over its interval.
  static constexpr size_t kPartitionCount = 23;

  RadialRange get_radial_range(const Motion& motion, double margin_m) const;
  bool defer_write(ActiveVessel& vessel, const VersionPtr& version) const;
  std::vector<Tube> make_deferred_tubes(const ActiveVessel& vessel, UniverseTime end) const;
  void match_head(ActiveVessel& vessel);
  void match_tubes(std::span<const Tube> tubes, const VersionPtr& head);
  void match_next_partition();

  const SolarSystem& system_;
  SceneIndex index_;
  HashMap<uint64_t, Scene> scenes_;
  uint64_t last_scene_key_ = 0;
  std::array<HashMap<VesselId, ActiveVessel>, kPartitionCount> partitions_;
  size_t next_partition_ = 0;
  uint64_t query_count_ = 0;
  Timer batch_timer_;
};

}  // namespace subspace
