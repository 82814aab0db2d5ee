#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "history/reads/queries.h"
#include "history/records/vessel_record.h"

namespace subspace {

struct KeyframeChunk {
  // Omits the versions that are superseded at `start_time`.
  StatusOr<std::vector<VersionPtr>> decode_versions(UniverseTime start_time = kStartOfTime) const;

  VesselId vessel;
  VersionPosition position;
  std::vector<std::string> segments;
  // How many of `segments` are in kKeyframes. An open chunk may have one more.
  size_t stored_segment_count = 0;
  bool is_open = false;
};

// Reads the stored segments of the chunk that starts at `cursor`, and moves past them.
KeyframeChunk read_stored_chunk(Cursor& cursor);

// Iterates over the keyframe chunks of one vessel, which end with the open one. Blocks.
class ChunkScanner {
 public:
  // Starts at the last chunk at or before `start`, or else at the first.
  ChunkScanner(const KeyValueReader& store, ShardId shard, VesselId vessel,
               std::optional<OpenChunk> open_chunk, std::optional<VersionPosition> start = {});

  std::optional<VersionPosition> find_next_position() const;
  bool is_next_chunk_open() const;
  // Requires a next position.
  StatusOr<KeyframeChunk> read_next_chunk();
  // Check it once there is no next position.
  Status get_status() const { return cursor_->get_status(); }

 private:
  const VesselId vessel_;
  const std::string prefix_;
  const std::unique_ptr<Cursor> cursor_;
  // Until it has been read.
  std::optional<OpenChunk> open_chunk_;
};

}  // namespace subspace
