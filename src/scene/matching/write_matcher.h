#pragma once

#include <span>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "common/dense_id_map.h"
#include "common/slot.h"
#include "common/timer.h"
#include "index/band_table.h"
#include "index/scene_index.h"
#include "model/version.h"
#include "scene/matching/match_log.h"

namespace subspace {

// Finds the open scenes that written vessels meet. An update that stays close to the orbit on which
// its vessel was last matched is deferred, so a burn costs under two index queries a second.
class WriteMatcher {
 public:
  // It may repeat a vessel, and must not call the matcher.
  using ContactCallback = Callback<void(VesselId vessel, UniverseTime first_contact)>;

  WriteMatcher(EventLoop& loop, const SolarSystem& system, uint32_t shard_count);

  // Returns the key of the scene, which is never zero.
  uint64_t add_scene(const Tube& tube, ContactCallback on_contact);
  void set_scene_radius(uint64_t key, double radius_m);
  void remove_scene(uint64_t key);

  void prefetch_vessel(VesselId vessel, PrefetchStage stage) const;
  // `band` saves computing make_orbit_band() for `version`.
  void add_write(const Version& version, ClusterTime log_time, const OrbitBand* band = nullptr);
  // At least the vessels whose deferred updates meet one of the scenes.
  std::vector<VesselId> list_deferred_vessels(std::span<const uint64_t> scene_keys) const;
  // Reports the contacts of the deferred updates of `vessels` with the scenes.
  void match_deferred_writes(std::span<const uint64_t> scene_keys,
                             std::span<const VesselId> vessels);

  // No deferred write to `shard` has a lower log time. Empty only if there is no such write.
  std::optional<ClusterTime> find_deferred_log_time(ShardId shard) const;

  const MatchLog& get_log() const { return log_; }
  // At least the vessels written since `log_time`, from which the log must be complete. It may
  // repeat them.
  std::vector<VesselId> list_written_vessels(ClusterTime log_time) const;

  uint64_t get_query_count() const { return query_count_; }

 private:
  struct Scene {
    Tube tube;
    ContactCallback on_contact;
  };

  using SceneKeys = absl::InlinedVector<uint64_t, 4>;
  using Tubes = absl::InlinedVector<Tube, 2>;

  // A vessel that was written in the last few seconds.
  struct alignas(64) ActiveVessel {
    // When its batch is due. A vessel under thrust is about to be updated again.
    bool is_band_expired() const;

    bool has_deferred_updates = false;
    bool is_queued = false;
    // How many more batch intervals it stays without a write.
    uint8_t remaining_idle_count = 0;
    // Empty unless the head has a position.
    std::optional<UniverseTime> head_stamp;
    Motion head_motion;
    // Contains every deferred version before the head, while that version was in effect.
    Tube tube;
    // The same as in deferred_vessels_, and empty if the vessel is not there.
    OrbitBand band;
    // Sorted. Scenes whose reported contact no later write can precede.
    SceneKeys settled_scenes;
  };

  // The writes to one shard from `log_time` on, which are matched once `next_batch_` reaches
  // `end_batch`.
  struct Deferral {
    ClusterTime log_time;
    size_t end_batch = 0;
  };

  // Each timer tick matches one batch, which spreads the work over the interval.
  static constexpr size_t kBatchCount = 32;

  ShardId get_vessel_shard(VesselId id) const { return get_shard(get_slot(id), vessels_.size()); }
  void prefetch_vessels(std::span<const VesselId> vessels) const;
  void enqueue_vessel(VesselId id, const Motion& motion);
  bool defer_write(ActiveVessel& vessel, const Version& version) const;
  Tubes make_deferred_tubes(const ActiveVessel& vessel, UniverseTime end,
                            std::span<const Motion> legs = {}) const;
  // The head is in effect until `end`.
  void match_vessel(VesselId id, ActiveVessel& vessel, UniverseTime end,
                    std::span<const Motion> legs = {});
  void record_deferral(ShardId shard, ClusterTime log_time);
  void match_batch_slice();
  // Returns false if `end_time` has come before the end of the batch.
  bool match_batch(MonotonicTime end_time);

  EventLoop& loop_;
  const SolarSystem& system_;
  SceneIndex index_;
  HashMap<uint64_t, Scene> scenes_;
  uint64_t last_scene_key_ = 0;
  // By shard id, so that the updates of one entry touch few pages.
  std::vector<DenseIdMap<VesselId, ActiveVessel>> vessels_;
  size_t vessel_count_ = 0;
  // The vessels that have deferred updates, with bands that cover those. A band that has been
  // matched stays until it expires, since replacing it is cheaper than inserting it again.
  BandTable deferred_vessels_;
  // Every active vessel is in one of them.
  std::array<std::vector<VesselId>, kBatchCount> batches_;
  size_t next_batch_ = 0;
  size_t next_index_in_batch_ = 0;
  MonotonicTime batch_due_time_;
  // By shard id, oldest first.
  std::vector<std::vector<Deferral>> deferrals_;
  MatchLog log_;
  uint64_t query_count_ = 0;
  Timer batch_timer_;
};

}  // namespace subspace
