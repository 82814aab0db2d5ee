#include "history/keyframe_writer.h"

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
  return encoder_.restore_state(chunk.encoder_state, chunk.segment, head);
}

StatusOr<std::optional<UniverseTime>> KeyframeWriter::erase_superseded(UniverseTime head_stamp) {
  const std::string prefix = make_vessel_key(context_.shard, vessel_);
  const std::unique_ptr<Cursor> cursor = context_.store.create_cursor(Table::kKeyframes);
  const auto find_next_chunk = [&]() -> std::optional<VersionPosition> {
    if (is_at_prefix(*cursor, prefix)) return parse_chunk_key(cursor->get_key());
    return encoder_.is_empty() ? std::nullopt : std::optional(position_);
  };
  cursor->seek_at_or_after(prefix);
  while (const std::optional<VersionPosition> position = find_next_chunk()) {
    std::vector<std::string> segments = erase_segments(*cursor, *position);
    SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
    const bool is_open = !encoder_.is_empty() && position->sequence == position_.sequence;
    if (is_open) {
      if (encoder_.get_segment_size() > 0) segments.push_back(encoder_.finish());
      encoder_ = make_encoder();
    }
    const std::optional<VersionPosition> next = find_next_chunk();
    const UniverseTime end = next ? next->stamp : head_stamp;
    if (end >= context_.cleanup_floor) {
      if (is_open) return rewrite_chunk(*position, segments, end);
      KeyframeWriter writer(context_, vessel_);
      const StatusOr<UniverseTime> next_time = writer.rewrite_chunk(*position, segments, end);
      writer.close_chunk();
      return next_time;
    }
    if (next && !context_.has_cleanup_budget()) return std::optional(end);
  }
  SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  return std::optional<UniverseTime>();
}

std::vector<std::string> KeyframeWriter::erase_segments(Cursor& cursor, VersionPosition position) {
  std::vector<std::string> segments;
  const std::string prefix = make_chunk_key(context_.shard, vessel_, position);
  for (; is_at_prefix(cursor, prefix); cursor.move_next()) {
    segments.emplace_back(cursor.get_value());
    context_.erase_record(Table::kKeyframes, cursor.get_key(), segments.back().size());
  }
  return segments;
}

StatusOr<UniverseTime> KeyframeWriter::rewrite_chunk(VersionPosition position,
                                                     const std::vector<std::string>& segments,
                                                     UniverseTime end) {
  position_ = position;
  stored_segment_count_ = 0;
  size_t kept_count = 0;
  const auto keep_version = [&](const VersionPtr& version) {
    encoder_.append(*version);
    if (++kept_count == 2) end = version->stamp;
    return true;
  };
  ChunkDecoder decoder(vessel_, context_.cleanup_floor - 1ms, keep_version);
  for (const std::string& segment : segments) {
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(segment));
  }
  SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
  return end;
}

std::optional<Motion> KeyframeWriter::find_last_motion() const {
  return encoder_.is_empty() ? std::nullopt : std::optional(encoder_.get_last_motion());
}

// A full chunk stays open until now, because its encoder holds the last motion.
void KeyframeWriter::append_keyframe(const Version& version) {
  if (encoder_.is_full(kChunkBytes) || stored_segment_count_ == UINT8_MAX) close_chunk();
  if (encoder_.is_empty()) {
    position_ = {version.stamp, version.sequence};
    stored_segment_count_ = 0;
  }
  encoder_.append(version);
  ++context_.counters.keyframe_count;
}

std::optional<OpenChunk> KeyframeWriter::suspend_chunk(const Version& head) {
  if (encoder_.is_empty()) return std::nullopt;
  if (encoder_.get_segment_size() >= kSegmentBytes) write_segment();
  return OpenChunk{position_, stored_segment_count_, encoder_.save_state(head),
                   encoder_.get_segment_size() > 0 ? encoder_.finish() : std::string()};
}

void KeyframeWriter::close_chunk() {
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
