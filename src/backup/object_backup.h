#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/timer.h"
#include "storage/key_value_store.h"
#include "tiering/cold_source.h"
#include "tiering/cold_tier.h"

// A backup holds a copy of each object that its catalogs name, so it needs nothing from the store.
// Each is a snapshot block of its own, after the shard's records.

namespace subspace {

class ClusterClock;

// Keeps the sweepers of all shards from deleting what the backup at `backup_time` names.
class BackupLease {
 public:
  BackupLease(EventLoop& loop, const ClusterClock& clock, ColdTier& tier, ClusterTime backup_time);

 private:
  Timer timer_;
};

// Produces the blocks of one shard's objects.
class ObjectBackupReader {
 public:
  using BlockCallback = Callback<void(StatusOr<std::string>)>;

  // `view` is the captured replica. `purged_sources` has each kind that requests purges.
  ObjectBackupReader(EventLoop& loop, ColdTier& tier, ShardId shard,
                     std::shared_ptr<const KeyValueReader> view, ColdSources purged_sources)
      : tier_(tier),
        shard_(shard),
        view_(std::move(view)),
        purged_sources_(std::move(purged_sources)),
        scope_(loop) {}

  // The last block is the one that ends a snapshot. A failed read may be repeated. `on_done` may
  // run before this returns.
  void read_block(BlockCallback on_done);
  bool is_finished() const { return is_finished_; }

 private:
  void download_segment(const ColdSegment& segment, BlockCallback on_done);

  ColdTier& tier_;
  const ShardId shard_;
  const std::shared_ptr<const KeyValueReader> view_;
  const ColdSources purged_sources_;
  uint64_t next_segment_id_ = 0;
  bool is_finished_ = false;
  // Of the segment that was read last.
  std::vector<std::string> pending_blocks_;
  TaskScope scope_;
};

struct BackupObject {
  std::string name;
  SharedBytes content;
};

// Nothing if `records`, those of one block, are ordinary ones.
std::optional<BackupObject> find_backup_object(ShardId shard, const WriteBatch& records);

}  // namespace subspace
