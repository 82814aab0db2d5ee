#pragma once

#include <span>

#include "common/callback.h"
#include "common/ids.h"
#include "common/time.h"
#include "model/version.h"

namespace subspace {

struct VersionFields;

// What a reader of vessel history needs from the local replica of a shard.
class ReadableShard {
 public:
  virtual ~ReadableShard() = default;

  // The cluster time of the newest applied entry.
  virtual ClusterTime get_log_time() const = 0;
  // This replica has applied its half of every two-vessel write with a lower pair time.
  virtual ClusterTime get_resolved_time() const = 0;
  virtual bool has_intent(VesselId vessel) const = 0;
  virtual bool has_intents() const = 0;

  // As Replica::pass_read_barrier().
  virtual void pass_read_barrier(Callback<void(bool)> on_done) = 0;
};

// Follows the serving replicas of one node. Shards call it on the event loop; the scene server
// implements it.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  // The replica has caught up, and its vessels are in the node's History. `replica` is valid, and
  // the last two methods are called, only until on_shard_closed().
  virtual void on_shard_opened(ShardId shard, ReadableShard& replica) = 0;
  virtual void on_shard_closed(ShardId shard) = 0;

  // A hint that these vessels are about to be written, which may precede on_shard_opened().
  virtual void prefetch_vessels(ShardId /*shard*/, std::span<const VesselId> /*vessels*/) const {}
  // `version` has just become its vessel's head. For an update, `previous` is the former head;
  // otherwise it is null.
  virtual void on_version_appended(ShardId shard, const VersionPtr& version,
                                   const VersionFields* previous) = 0;
  // Ends every entry, empty ones included.
  virtual void on_entry_applied(ShardId shard) = 0;
};

}  // namespace subspace
