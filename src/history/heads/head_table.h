#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "common/hash_map.h"
#include "common/id_map.h"
#include "common/prefetch_pipeline.h"
#include "common/slot.h"
#include "history/heads/docking_index.h"
#include "history/heads/packed_head.h"
#include "history/heads/version_run.h"
#include "history/reads/queries.h"
#include "history/records/vessel_record.h"

namespace subspace {

struct VesselChanges {
  VesselId vessel;
  // From the stored head on, unless the vessel is new.
  VersionRun versions;
  bool is_new = false;
  TubeState tubes;
};

// What a checkpoint stores.
struct CapturedHeads {
  // Sorted by vessel.
  std::vector<VesselChanges> vessels;
  // Their packed updates.
  std::shared_ptr<const UpdateLog> log;
};
using CapturedVessels = std::shared_ptr<const CapturedHeads>;

// All that a copy of a HeadTable needs to repeat an update without computing anything.
struct HeadUpdate {
  VesselId vessel;
  UpdateStep step;
  // Those of the open tube afterwards, if there is one.
  double tube_radius_m = 0;
  UniverseTime tube_end;
  bool has_new_motion = false;
  bool may_add_listing = false;
};

// What memory contributes to a VersionQuery.
struct RecentVersions {
  // The vessel is not in memory, and any stored versions end with its removal.
  static constexpr uint64_t kUntilRemoval = ~uint64_t{0};

  bool is_complete() const { return stored_end_sequence == 0; }

  VersionRange range;
  // If not zero, the stored versions with a lower sequence must be read too.
  uint64_t stored_end_sequence = 0;
};

// The part of one shard's history that is in memory. A vessel is active, with the versions from
// its stored head on, until a checkpoint finds it unchanged. It is then packed, or dropped if it
// has been removed.
class HeadTable {
 public:
  static constexpr PrefetchStage kPrefetchStageCount = 4;
  // The writer of the original table also checks attributes and fits tubes.
  enum class User { kWriter, kReader };

  explicit HeadTable(const SolarSystem& system) : system_(system) {}
  // The copy may be used on another thread.
  HeadTable(const HeadTable& other);
  HeadTable(HeadTable&&) = default;

  void insert_record(VesselId vessel, const VesselRecord& record);
  // It stands in for the removed vessels that insert_record() does not get.
  void restore_max_removed_serial(uint64_t serial) {
    stored_removed_serial_ = max_removed_serial_ = serial;
  }
  uint64_t get_max_removed_serial() const { return max_removed_serial_; }

  VersionPtr find_head(VesselId vessel) const;
  VersionPtr borrow_head(VesselId vessel) const;
  // Covers what find_head() and append_update() access, or for a reader get_current_tubes().
  void prefetch_head(VesselId vessel, PrefetchStage stage, User user) const;
  // Covers what repeat_update() accesses. Unless `reads_payload`, that is only the patched bytes.
  void prefetch_repeated_update(const HeadUpdate& update, PrefetchStage stage,
                                bool reads_payload) const;
  CurrentTubes get_current_tubes(VesselId vessel) const;
  // A loader must record each head that it inserts.
  DockingIndex& get_dockings() { return dockings_; }
  const DockingIndex& get_dockings() const { return dockings_; }
  RecentVersions find_versions(const VersionQuery& query) const;
  // Appends the members that `query` selects and that the stored memberships may lack, in order,
  // until `vessels` has more than query.limit.
  void find_recently_listed(const ListingQuery& query, Membership membership,
                            std::vector<VesselId>& vessels) const;

  // At least the vessels whose heads differ from those of `other`, possibly more than once.
  std::vector<VesselId> list_changed_vessels(const HeadTable& other) const;

  uint64_t get_live_vessel_count() const { return live_vessel_count_; }

  // The result and `closed_tubes` are as for advance_tubes().
  bool append(VersionPtr version, std::vector<IndexEntry>& closed_tubes);

  struct AppendedUpdate {
    // It points into the update's payload.
    HeadUpdate update;
    // Null unless the open tube has been replaced.
    const TubeState* new_tubes = nullptr;
  };
  AppendedUpdate append_update(const VesselUpdate& update, std::vector<IndexEntry>& closed_tubes);

  // A copy of the table takes each result of append_update() through these two, in this order.
  void set_tubes(VesselId vessel, const TubeState& tubes);
  // Calls `on_replacing` with the old head. Returns the new one, which is valid until the next
  // write.
  const VersionPtr& repeat_update(const HeadUpdate& update,
                                  absl::FunctionRef<void(const Version&)> on_replacing);

  // The captured versions stay readable here until finish_checkpoint(). `next_log` is empty. A copy
  // of the table is given the same one as the original.
  CapturedVessels begin_checkpoint(std::shared_ptr<UpdateLog> next_log);
  // Returns them, so that the caller can free them on another thread.
  CapturedVessels finish_checkpoint();
  // Nothing unless `vessel` is active, and unchanged since the last checkpoint but one began. The
  // head of a removed vessel is null.
  std::optional<PackedHeadPtr> pack_idle_head(VesselId vessel) const;
  void deactivate_vessel(VesselId vessel, PackedHeadPtr head);

 private:
  // In this order, repeat_update() accesses only the last two cache lines.
  struct ActiveVessel {
    TubeState tubes;
    // The value of checkpoint_count_ at the last append.
    uint64_t change_checkpoint_count = 0;
    // True until a checkpoint captures the vessel.
    bool is_new = false;
    // From the head in the newest checkpoint on.
    VersionRun versions;
  };

  std::optional<Head> find_packed(VesselId vessel) const;
  const ActiveVessel* find_active(VesselId vessel) const;
  // Null for an unknown vessel.
  ActiveVessel* activate(VesselId vessel);
  const VesselChanges* find_captured(VesselId vessel) const;
  void replace_head(ActiveVessel& active, const HeadUpdate& update);
  void append_first_version(VersionPtr version);
  void mark_changed(VesselId vessel, ActiveVessel& active);
  void record_removal(VesselId vessel);
  void record_listing_changes(const Version& version);

  const SolarSystem& system_;
  // A vessel is in at most one of these two.
  IdMap<VesselId, std::unique_ptr<ActiveVessel>> active_;
  HashMap<VesselId, PackedHeadPtr> packed_;
  // The highest removed id of each slot. A slot's ids are launched in ascending order, so an
  // unknown vessel up to it can only have been removed, and one above it has no version yet.
  HashMap<Slot, VesselId> last_removed_vessels_;
  // Of all slots: now, and when the shard was loaded.
  uint64_t max_removed_serial_ = 0;
  uint64_t stored_removed_serial_ = 0;
  uint64_t checkpoint_count_ = 1;
  // Since the last begin_checkpoint().
  std::vector<VesselId> changed_vessels_;
  // Only the original table appends to it.
  std::shared_ptr<UpdateLog> log_ = std::make_shared<UpdateLog>();
  // Null unless a checkpoint is in flight.
  CapturedVessels captured_;
  // The checkpoint_count_ when may_add_listing() last held, until that version is stored.
  absl::btree_map<std::pair<Membership, VesselId>, uint64_t> listing_changes_;
  uint64_t live_vessel_count_ = 0;
  DockingIndex dockings_;
};

}  // namespace subspace
