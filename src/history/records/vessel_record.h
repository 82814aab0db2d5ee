#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "history/history_options.h"
#include "history/records/former_visitors.h"
#include "history/records/keys.h"
#include "history/tubes/tube_fitting.h"

namespace subspace {

// What remains in memory of a removed vessel: the stamp and the sequence of the removal.
using Tombstone = VersionPosition;

// What is in memory of a live vessel without recent writes, once unpacked.
struct Head {
  VersionPtr version;
  TubeState tubes;
};

std::string pack_head(const SolarSystem& system, const Version& version, const TubeState& tubes);
StatusOr<Head> unpack_head(std::string_view packed_head, VesselId vessel);

struct DetailChunkEntry {
  VersionPosition first;
  ClusterTime write_time;
};

// The keyframe chunk that is being filled.
struct OpenChunk {
  VersionPosition position;
  uint8_t stored_segment_count = 0;
  std::string encoder_state;
  // Follows the stored segments. May be empty.
  std::string segment;
  // Whether is_burn_keyframe() holds for its last version.
  bool ends_with_burn = false;
};

// A vessel's value in kHeads. It is all that a checkpoint needs to continue the vessel's history.
// Loading a shard reads all of kHeads, so the record of a removed vessel moves to kTubes once its
// detail has expired.
struct VesselRecord {
  bool is_removed() const { return packed_head.empty(); }
  ClusterTime get_last_detail_time() const {
    return detail_chunks.empty() ? kNoDetailTime : detail_chunks.back().write_time;
  }

  std::string packed_head;
  // Valid if is_removed(). The removal itself is the last keyframe.
  Tombstone tombstone;

  std::optional<OpenChunk> open_chunk;
  // As in KeyframeState.
  bool was_thrusting = false;
  bool is_in_cleanup_queue = false;
  // Cleanup has erased the versions up to this one, although `detail_chunks` may hold them.
  uint64_t last_erased_sequence = 0;
  // In order. Each holds consecutive versions, keyframes too. A superseded version that follows the
  // first chunk and is in none is a keyframe, stored under an unlimited retention.
  // Listing them lets readers use point lookups, which Bloom filters direct to a single file.
  std::vector<DetailChunkEntry> detail_chunks;
  FormerVisitors former_visitors;
};

std::string encode_vessel_record(const VesselRecord& record);
StatusOr<VesselRecord> decode_vessel_record(std::string_view bytes, VesselId vessel);

// An unknown vessel has the record of a removed one without chunks.
StatusOr<VesselRecord> read_vessel_record(const KeyValueReader& store, ShardId shard,
                                          VesselId vessel);

}  // namespace subspace
