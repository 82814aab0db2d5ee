#pragma once

#include <optional>
#include <string>
#include <vector>

#include "history/archive_context.h"
#include "history/chunk.h"
#include "history/vessel_record.h"

namespace subspace {

// Makes one checkpoint's changes to one vessel's keyframes. A checkpoint adds too few of them for a
// chunk, so the vessel's record carries the encoder's state and its current segment. A segment
// enters kKeyframes once it is complete, and only cleanup reads or rewrites it.
class KeyframeWriter {
 public:
  KeyframeWriter(ArchiveContext& context, VesselId vessel)
      : context_(context), vessel_(vessel), encoder_(make_encoder()) {}

  // `chunk` is the result of suspend_chunk(head).
  Status resume_chunk(const OpenChunk& chunk, const Version& head);
  // Erases the keyframes superseded before the floor, as far as the cleanup budget allows. Returns
  // the time that the floor must pass for more to be erased, or nothing if no keyframe is left.
  StatusOr<std::optional<UniverseTime>> erase_superseded(UniverseTime head_stamp);

  std::optional<Motion> find_last_motion() const;
  void append_keyframe(const Version& version);

  // The last call is one of these. close_chunk() is for a removed vessel.
  std::optional<OpenChunk> suspend_chunk(const Version& head);
  void close_chunk();

 private:
  ChunkEncoder make_encoder() const {
    return ChunkEncoder(context_.system, ChunkEncoder::Lifetime::kPermanent);
  }
  void write_segment();
  // Moves `cursor` past the chunk at `position`, and returns the segments that it erases.
  std::vector<std::string> erase_segments(Cursor& cursor, VersionPosition position);
  // Starts a chunk with the versions of `segments` from the floor on. Returns the stamp of the
  // second one, or else `end`.
  StatusOr<UniverseTime> rewrite_chunk(VersionPosition position,
                                       const std::vector<std::string>& segments, UniverseTime end);

  ArchiveContext& context_;
  VesselId vessel_;
  ChunkEncoder encoder_;
  // Both describe the open chunk, unless encoder_ is empty.
  VersionPosition position_;
  uint8_t stored_segment_count_ = 0;
};

}  // namespace subspace
