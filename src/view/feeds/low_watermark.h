#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace subspace {

// A gateway's low watermark, and the vessels that views must omit because it has passed their
// resolved time. Every other vessel has reported its half of each two-vessel write below it. See
// journal/decisions/shard-outage.md.
class LowWatermark {
 public:
  // What one feed has reported for all its shards.
  struct Progress {
    ClusterTime resolved_time;
    // Zero, or the resolved time of all vessels but `stalled_vessels`.
    ClusterTime partial_resolved_time;
    // Sorted.
    std::span<const VesselId> stalled_vessels;
  };

  // For these, is_hidden() may have changed.
  struct Changes {
    bool is_empty() const { return shards.empty() && vessels.empty(); }

    std::vector<ShardId> shards;
    std::vector<VesselId> vessels;
  };

  explicit LowWatermark(uint32_t shard_count) : shards_(shard_count) {}

  // It never decreases.
  ClusterTime get_time() const { return time_; }
  bool has_hidden_vessels() const { return has_hidden_vessels_; }
  bool is_hidden(VesselId vessel) const;
  bool is_excluded(ShardId shard) const { return shards_[shard.value].is_excluded; }

  // An excluded shard does not hold the watermark back. While there is one, stalled intents do not
  // either, because they probably await it. At least one shard must remain.
  void set_excluded(ShardId shard, bool is_excluded);
  void add_progress(std::span<const ShardId> shards, const Progress& progress);
  // Applies the preceding calls.
  Changes update_time();

 private:
  struct Shard {
    // For the vessels that are not in `hidden_vessels`.
    ClusterTime get_visible_resolved_time() const {
      return std::max(resolved_time, partial_resolved_time);
    }

    ClusterTime resolved_time;
    ClusterTime partial_resolved_time;
    // Sorted.
    std::vector<VesselId> hidden_vessels;
    bool is_excluded = false;
    // Since its last exclusion.
    bool has_reported = false;
    // From its exclusion until it has reported that it has reached the watermark.
    bool is_hidden = false;
  };

  void set_hidden_vessels(Shard& shard, std::vector<VesselId> vessels);

  std::vector<Shard> shards_;
  size_t excluded_shard_count_ = 0;
  ClusterTime time_;
  bool has_hidden_vessels_ = false;
  Changes changes_;
};

}  // namespace subspace
