#pragma once

#include <memory>
#include <optional>
#include <string>

#include "history/history.h"
#include "storage/checkpoint.h"

namespace subspace {

// What remains in memory of a removed vessel.
struct Tombstone {
  UniverseTime stamp;
  uint64_t sequence = 0;
};

// The vessel history of one shard replica, owned by its state machine. What the const methods
// return depends only on the log, and not on when the replica checkpointed or restarted. It owns
// the shard's keys in kHeads, kKeyframes, kDetail, kTubes and kDefinitions.
class ShardHistory {
 public:
  // Reads the last checkpoint, on any thread. `system` must outlive the loop's background work.
  static StatusOr<std::unique_ptr<ShardHistory>> load(const SolarSystem& system,
                                                      const HistoryOptions& options, ShardId shard,
                                                      const KeyValueReader& store);
  // Detaches.
  ~ShardHistory();

  // The first call on the loop. At most one ShardHistory per shard is attached at a time.
  void attach(History& history);

  // Null if the vessel is unknown or removed. A vessel without recent writes is decoded on each
  // call, which takes about 1 us.
  VersionPtr find_head(VesselId vessel) const;
  // Nothing once the removal is stamped before the cleanup floor: the vessel is then unknown.
  std::optional<Tombstone> find_tombstone(VesselId vessel) const;
  uint64_t get_live_vessel_count() const;
  // Zero for a new shard.
  UniverseTime get_cleanup_floor() const;

  // Call it with the time of each entry, before the entry's writes. Detail expires by this time.
  void set_log_time(ClusterTime time);

  // `version` has attributes and a valid motion. It is either the first version of a new vessel of
  // this shard, or follows a live head with the next sequence and a stamp that is not lower.
  void append(VersionPtr version);
  // Call it in the same entry as each append() that gives a vessel a new definition_hash, and only
  // then. Equal definitions are stored once per shard.
  void store_definition(std::string hash, std::string content);
  // No account of any shard is or will be earlier than `floor`. A lower value is ignored.
  void set_cleanup_floor(UniverseTime floor);

  // As StateMachine::begin_checkpoint(). Both callbacks are set.
  Checkpoint begin_checkpoint();
};

}  // namespace subspace
