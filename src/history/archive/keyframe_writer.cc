#include "history/archive/keyframe_writer.h"

#include <algorithm>
#include <utility>

#include "history/cold/keyframe_source.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

// Each checkpoint rewrites half a segment on average, and each stored one has 15 bytes of overhead.
constexpr size_t kSegmentBytes = 512;
// A reader decodes half a chunk on average, and its first version takes about 300 bytes.
constexpr size_t kChunkBytes = 8192;

}  // namespace

Status KeyframeWriter::resume_chunk(const OpenChunk& chunk, const Version& head) {
  position_ = chunk.position;
  stored_segment_count_ = chunk.stored_segment_count;
  ends_with_burn_ = chunk.ends_with_burn;
  return encoder_.restore_state(chunk.encoder_state, chunk.segment, head);
}

StatusOr<std::optional<KeyframeWriter::CleanupResult>> KeyframeWriter::erase_superseded(
    UniverseTime head_stamp) {
  ChunkScanner chunks = scan_chunks(std::nullopt);
  while (chunks.find_next_position()) {
    SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, erase_next_chunk(chunks));
    const std::optional<VersionPosition> next = chunks.find_next_position();
    const UniverseTime end = next ? next->stamp : head_stamp;
    if (end >= context_.cleanup_floor) {
      if (chunk.is_open) return rewrite_chunk(chunk, end);
      KeyframeWriter writer(context_, vessel_, former_visitors_);
      const StatusOr<CleanupResult> result = writer.rewrite_chunk(chunk, end);
      writer.close_chunk(end);
      return result;
    }
    if (next && !context_.has_cleanup_budget())
      return std::optional(CleanupResult{next->sequence, end});
  }
  SUBSPACE_RETURN_IF_ERROR(chunks.get_status());
  return std::optional<CleanupResult>();
}

// What remains of the chunks is small, so it is merged, with an adjacent open chunk too.
Status KeyframeWriter::drop_cold_runs(std::span<const ColdRun> runs) {
  const auto get_first_sequence = [](const ColdRun& run) { return run.first.sequence; };
  const uint64_t end_sequence = std::ranges::max(runs, {}, &ColdRun::end_sequence).end_sequence;
  ChunkScanner chunks = scan_chunks(std::ranges::min(runs, {}, get_first_sequence).first);
  std::vector<VersionPtr> keyframes;
  std::optional<VersionPosition> next = chunks.find_next_position();
  for (; next && (next->sequence <= end_sequence || chunks.is_next_chunk_open());
       next = chunks.find_next_position()) {
    SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, erase_next_chunk(chunks));
    SUBSPACE_ASSIGN_OR_RETURN(std::vector<VersionPtr> versions, chunk.decode_versions());
    std::ranges::move(versions, std::back_inserter(keyframes));
  }
  SUBSPACE_RETURN_IF_ERROR(chunks.get_status());

  KeyframeWriter closed_writer(context_, vessel_, former_visitors_);
  KeyframeWriter& writer = next ? closed_writer : *this;
  writer.reopened_keyframes_ = std::move(keyframes);
  writer.cold_runs_ = runs;
  closed_writer.finish_last_chunk(next ? next->stamp : kEndOfTime);
  return absl::OkStatus();
}

ChunkScanner KeyframeWriter::scan_chunks(std::optional<VersionPosition> start) const {
  std::optional<OpenChunk> open_chunk;
  if (!encoder_.is_empty()) {
    open_chunk = {.position = position_, .segment = get_open_segment()};
  }
  return {context_.store, context_.shard, vessel_, std::move(open_chunk), start};
}

StatusOr<KeyframeChunk> KeyframeWriter::erase_next_chunk(ChunkScanner& chunks) {
  SUBSPACE_ASSIGN_OR_RETURN(KeyframeChunk chunk, chunks.read_next_chunk());
  for (size_t index = 0; index < chunk.stored_segment_count; ++index) {
    context_.erase_record(Table::kKeyframes,
                          make_segment_key(context_.shard, vessel_, chunk.position, index),
                          chunk.segments[index].size());
  }
  if (context_.tiering.has_object_store) {
    UploadQueue(context_.shard, ColdKind::kKeyframes)
        .erase_entry(context_.batch, make_queued_chunk_name(vessel_, chunk.position));
  }
  if (chunk.is_open) {
    encoder_ = make_encoder();
    ends_with_burn_ = false;
  }
  return chunk;
}

StatusOr<KeyframeWriter::CleanupResult> KeyframeWriter::rewrite_chunk(const KeyframeChunk& chunk,
                                                                      UniverseTime end) {
  position_ = chunk.position;
  stored_segment_count_ = 0;
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions,
                            chunk.decode_versions(context_.cleanup_floor - 1ms));
  for (const VersionPtr& version : versions) extend_chunk(*version);
  return CleanupResult{versions.front()->sequence, versions.size() > 1 ? versions[1]->stamp : end};
}

std::optional<Motion> KeyframeWriter::find_last_motion() const {
  if (!reopened_keyframes_.empty()) return reopened_keyframes_.back()->motion;
  return encoder_.is_empty() ? std::nullopt : std::optional(encoder_.get_last_motion());
}

void KeyframeWriter::append_keyframe(const Version& version) {
  ++context_.counters.keyframe_count;
  if (cold_runs_.empty()) return encode_keyframe(version);
  reopened_keyframes_.push_back(std::make_shared<const Version>(version));
}

std::optional<OpenChunk> KeyframeWriter::suspend_chunk(const Version& head) {
  encode_reopened_keyframes();
  if (encoder_.is_empty()) return std::nullopt;
  if (encoder_.get_segment_size() >= kSegmentBytes) write_segment();
  return OpenChunk{position_, stored_segment_count_, encoder_.save_state(head), get_open_segment(),
                   ends_with_burn_};
}

void KeyframeWriter::finish_last_chunk(UniverseTime successor_stamp) {
  encode_reopened_keyframes();
  close_chunk(successor_stamp);
}

void KeyframeWriter::encode_reopened_keyframes() {
  replace_cold_runs(reopened_keyframes_, cold_runs_);
  for (const VersionPtr& version : reopened_keyframes_) encode_keyframe(*version);
}

// A full chunk stays open until now, because its encoder holds the last motion.
void KeyframeWriter::encode_keyframe(const Version& version) {
  if (encoder_.is_full(kChunkBytes) || stored_segment_count_ == UINT8_MAX)
    close_chunk(version.stamp);
  if (encoder_.is_empty()) {
    position_ = {version.stamp, version.sequence};
    stored_segment_count_ = 0;
  }
  extend_chunk(version);
}

void KeyframeWriter::extend_chunk(const Version& version) {
  queue_chunk_if_movable(version.stamp);
  encoder_.append(version);
  ends_with_burn_ = is_burn_keyframe(version, former_visitors_);
}

void KeyframeWriter::queue_chunk_if_movable(UniverseTime successor_stamp) {
  if (!context_.tiering.has_object_store || has_queued_chunk_ || !ends_with_burn_ ||
      !is_superseded_under_thrust(encoder_.get_last_motion(), successor_stamp)) {
    return;
  }
  has_queued_chunk_ = true;
  UploadQueue(context_.shard, ColdKind::kKeyframes)
      .add_entry(context_.batch, make_queued_chunk_name(vessel_, position_));
}

void KeyframeWriter::close_chunk(UniverseTime successor_stamp) {
  queue_chunk_if_movable(successor_stamp);
  has_queued_chunk_ = ends_with_burn_ = false;
  if (encoder_.get_segment_size() > 0) write_segment();
  encoder_ = make_encoder();
}

void KeyframeWriter::write_segment() {
  context_.batch.put(Table::kKeyframes,
                     make_segment_key(context_.shard, vessel_, position_, stored_segment_count_++),
                     encoder_.finish());
  encoder_.begin_next_segment();
}

}  // namespace subspace
