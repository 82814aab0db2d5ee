#include "view/feeds/low_watermark.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/check.h"
#include "common/path_counter.h"
#include "common/slot.h"

namespace subspace {

bool LowWatermark::is_hidden(VesselId vessel) const {
  const Shard& shard = shards_[get_shard(get_slot(vessel), shards_.size()).value];
  return shard.is_hidden || std::ranges::binary_search(shard.hidden_vessels, vessel);
}

void LowWatermark::set_excluded(ShardId id, bool is_excluded) {
  Shard& shard = shards_[id.value];
  SUBSPACE_CHECK(std::exchange(shard.is_excluded, is_excluded) != is_excluded);
  is_excluded ? ++excluded_shard_count_ : --excluded_shard_count_;
  SUBSPACE_CHECK(excluded_shard_count_ < shards_.size());
  shard.has_reported = false;
  if (!std::exchange(shard.is_hidden, true)) changes_.shards.push_back(id);
}

void LowWatermark::add_progress(std::span<const ShardId> shards, const Progress& progress) {
  for (const ShardId id : shards) {
    Shard& shard = shards_[id.value];
    shard.has_reported = true;
    shard.resolved_time = std::max(shard.resolved_time, progress.resolved_time);
    if (excluded_shard_count_ > 0 &&
        progress.partial_resolved_time > shard.get_visible_resolved_time()) {
      shard.partial_resolved_time = progress.partial_resolved_time;
      std::vector<VesselId> vessels;
      for (const VesselId vessel : progress.stalled_vessels) {
        if (get_shard(get_slot(vessel), shards_.size()) == id) vessels.push_back(vessel);
      }
      set_hidden_vessels(shard, std::move(vessels));
    } else if (shard.resolved_time >= shard.partial_resolved_time) {
      set_hidden_vessels(shard, {});
    }
  }
}

void LowWatermark::set_hidden_vessels(Shard& shard, std::vector<VesselId> vessels) {
  if (vessels == shard.hidden_vessels) return;
  SUBSPACE_COUNT_PATH("vessel_hidden_for_stalled_intent");
  std::ranges::set_symmetric_difference(shard.hidden_vessels, vessels,
                                        std::back_inserter(changes_.vessels));
  shard.hidden_vessels = std::move(vessels);
}

LowWatermark::Changes LowWatermark::update_time() {
  ClusterTime min_time(std::numeric_limits<int64_t>::max());
  for (const Shard& shard : shards_) {
    if (!shard.is_excluded) min_time = std::min(min_time, shard.get_visible_resolved_time());
  }
  time_ = std::max(time_, min_time);
  if (!has_hidden_vessels_ && changes_.is_empty()) return {};

  has_hidden_vessels_ = false;
  for (size_t index = 0; index < shards_.size(); ++index) {
    Shard& shard = shards_[index];
    if (shard.is_hidden && shard.has_reported && shard.get_visible_resolved_time() >= time_) {
      shard.is_hidden = false;
      changes_.shards.emplace_back(index);
    }
    has_hidden_vessels_ |= shard.is_hidden || !shard.hidden_vessels.empty();
  }
  return std::exchange(changes_, {});
}

}  // namespace subspace
