#pragma once

#include <optional>
#include <string>

#include "history/archive/archive_context.h"
#include "history/records/keys.h"
#include "history/records/vessel_record.h"
#include "tiering/cold_source.h"

namespace subspace {

// The upload queue names each chunk in which a burn keyframe can move.
std::string make_queued_chunk_name(VesselId vessel, VersionPosition position);
Status backfill_keyframe_queue(ArchiveContext& context);
// The same for the chunks of `vessel` from `start_time` on. Call it before changing any of them.
Status queue_stored_burns(ArchiveContext& context, VesselId vessel, const VesselRecord& record,
                          UniverseTime start_time);

// A block is a chunk of the burn keyframes of one stored chunk. Its tag is the stamp at which the
// last of them is superseded.
class KeyframeSource final : public ColdSource {
 public:
  // `system` outlives the loop's background work.
  KeyframeSource(const SolarSystem& system, ShardId shard, UniverseTime cleanup_floor)
      : system_(system), shard_(shard), cleanup_floor_(cleanup_floor) {}

  Status collect_blocks(const KeyValueReader& store, ColdSegmentBuilder& builder) const override;
  StatusOr<bool> is_block_live(const KeyValueReader& store, BlockReference reference,
                               uint64_t tag) const override;

 private:
  // Returns the sequence of the next chunk's position, or zero if there is none. Empty if the chunk
  // has no keyframe that can move.
  StatusOr<std::optional<uint64_t>> add_chunk(const KeyValueReader& store, VesselId vessel,
                                              VersionPosition position,
                                              ColdSegmentBuilder& builder) const;

  const SolarSystem& system_;
  ShardId shard_;
  UniverseTime cleanup_floor_;
};

}  // namespace subspace
