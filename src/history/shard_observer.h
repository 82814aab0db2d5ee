#pragma once

#include "common/ids.h"
#include "common/prefetch_pipeline.h"
#include "model/version.h"

namespace subspace {

class ReadableShard;
struct OrbitBand;
struct VersionFields;

// Follows the serving replicas of one HistoryReader, on its loop. During each call the reader's
// state is that of the replica at the same point of its log. The scene server implements it.
class ShardObserver {
 public:
  virtual ~ShardObserver() = default;

  // The replica has caught up. `replica` is valid, and the other methods are called for the shard,
  // only until on_shard_closed(). A reader that falls too far behind closes its shards too.
  virtual void on_shard_opened(ShardId shard, ReadableShard& replica) = 0;
  virtual void on_shard_closed(ShardId shard) = 0;

  // A hint that `vessel` is about to be written. Stages after the third concern only the vessels
  // that the observer streams.
  virtual void prefetch_vessel(VesselId /*vessel*/, PrefetchStage /*stage*/) const {}
  virtual bool is_streamed(VesselId /*vessel*/) const { return true; }
  // `version` has just become its vessel's head. For an update of a vessel that is streamed,
  // `previous` is the former head. It is null for an event. `band` is null, or the result of
  // make_orbit_band() for `version`.
  virtual void on_version_appended(ShardId shard, const VersionPtr& version,
                                   const VersionFields* previous, const OrbitBand* band) = 0;
  // Ends every entry, empty ones included.
  virtual void on_entry_applied(ShardId shard) = 0;
};

}  // namespace subspace
