#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "history/archive/archive_context.h"
#include "history/codec/chunk.h"
#include "history/cold/cold_run.h"
#include "history/reads/chunk_scanner.h"

namespace subspace {

// Makes one checkpoint's changes to one vessel's keyframes. A checkpoint adds too few of them for a
// chunk, so the vessel's record carries the encoder's state and its current segment. A segment
// enters kKeyframes once it is complete. Only cleanup and a move to the object store rewrite it,
// and never both in one checkpoint.
class KeyframeWriter {
 public:
  struct CleanupResult {
    // Of the first keyframe that is left.
    uint64_t first_sequence = 0;
    // The time that the floor must pass for more to be erased.
    UniverseTime next_time;
  };

  // `former_visitors` outlives the writer.
  KeyframeWriter(ArchiveContext& context, VesselId vessel, const FormerVisitors& former_visitors)
      : context_(context),
        vessel_(vessel),
        former_visitors_(former_visitors),
        encoder_(make_encoder()) {}

  // `chunk` is the result of suspend_chunk(head).
  Status resume_chunk(const OpenChunk& chunk, const Version& head);
  // Erases the keyframes superseded before the floor, as far as the cleanup budget allows. Returns
  // nothing if no keyframe is left.
  StatusOr<std::optional<CleanupResult>> erase_superseded(UniverseTime head_stamp);
  // Replaces `runs` by stubs, also among the keyframes that are appended afterwards. `runs` is not
  // empty, and outlives the writer.
  Status drop_cold_runs(std::span<const ColdRun> runs);

  std::optional<Motion> find_last_motion() const;
  void append_keyframe(const Version& version);

  // The last call is one of these. finish_last_chunk() is for a removed vessel.
  std::optional<OpenChunk> suspend_chunk(const Version& head);
  void finish_last_chunk(UniverseTime successor_stamp = kEndOfTime);

 private:
  ChunkEncoder make_encoder() const {
    return ChunkEncoder(context_.system, ChunkEncoder::Lifetime::kPermanent);
  }
  std::string get_open_segment() const {
    return encoder_.get_segment_size() > 0 ? encoder_.finish() : std::string();
  }
  ChunkScanner scan_chunks(std::optional<VersionPosition> start) const;
  StatusOr<KeyframeChunk> erase_next_chunk(ChunkScanner& chunks);
  // Starts a chunk with the versions of `chunk` from the floor on. `next_time` is the stamp of the
  // second one, or else `end`.
  StatusOr<CleanupResult> rewrite_chunk(const KeyframeChunk& chunk, UniverseTime end);

  void encode_reopened_keyframes();
  void encode_keyframe(const Version& version);
  void extend_chunk(const Version& version);
  // Call it when the last keyframe gets a successor.
  void queue_chunk_if_movable(UniverseTime successor_stamp);
  void close_chunk(UniverseTime successor_stamp);
  void write_segment();

  ArchiveContext& context_;
  VesselId vessel_;
  const FormerVisitors& former_visitors_;
  ChunkEncoder encoder_;
  // These describe the open chunk, unless encoder_ is empty.
  VersionPosition position_;
  uint8_t stored_segment_count_ = 0;
  bool ends_with_burn_ = false;
  bool has_queued_chunk_ = false;
  // If not empty, the vessel's last keyframes, which are encoded once `cold_runs_` are replaced.
  std::vector<VersionPtr> reopened_keyframes_;
  std::span<const ColdRun> cold_runs_;
};

}  // namespace subspace
