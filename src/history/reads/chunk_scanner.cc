#include "history/reads/chunk_scanner.h"

#include "history/codec/chunk.h"

namespace subspace {

StatusOr<std::vector<VersionPtr>> KeyframeChunk::decode_versions(UniverseTime start_time) const {
  std::vector<VersionPtr> versions;
  const auto add_version = [&](const VersionPtr& version) {
    versions.push_back(version);
    return true;
  };
  ChunkDecoder decoder(vessel, start_time, add_version);
  for (const std::string& segment : segments) {
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(segment));
  }
  SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
  return versions;
}

KeyframeChunk read_stored_chunk(Cursor& cursor) {
  KeyframeChunk chunk{parse_vessel_key(cursor.get_key()), parse_chunk_key(cursor.get_key())};
  const std::string prefix(cursor.get_key().substr(0, cursor.get_key().size() - 1));
  for (; is_at_prefix(cursor, prefix); cursor.move_next()) {
    chunk.segments.emplace_back(cursor.get_value());
  }
  chunk.stored_segment_count = chunk.segments.size();
  return chunk;
}

ChunkScanner::ChunkScanner(const KeyValueReader& store, ShardId shard, VesselId vessel,
                           std::optional<OpenChunk> open_chunk,
                           std::optional<VersionPosition> start)
    : vessel_(vessel),
      prefix_(make_vessel_key(shard, vessel)),
      cursor_(store.create_prefix_cursor(Table::kKeyframes)),
      open_chunk_(std::move(open_chunk)) {
  std::string key = prefix_;
  if (start && open_chunk_ && open_chunk_->position.sequence <= start->sequence) {
    key = make_chunk_key(shard, vessel, open_chunk_->position);
  } else if (start) {
    cursor_->seek_at_or_before(make_segment_key(shard, vessel, *start, 0));
    if (!cursor_->get_status().ok()) return;
    if (is_at_prefix(*cursor_, prefix_)) {
      key = make_chunk_key(shard, vessel, parse_chunk_key(cursor_->get_key()));
    }
  }
  cursor_->seek_at_or_after(key);
}

std::optional<VersionPosition> ChunkScanner::find_next_position() const {
  if (is_at_prefix(*cursor_, prefix_)) return parse_chunk_key(cursor_->get_key());
  return open_chunk_ ? std::optional(open_chunk_->position) : std::nullopt;
}

bool ChunkScanner::is_next_chunk_open() const {
  const std::optional<VersionPosition> next = find_next_position();
  return open_chunk_ && next && next->sequence == open_chunk_->position.sequence;
}

StatusOr<KeyframeChunk> ChunkScanner::read_next_chunk() {
  const std::optional<OpenChunk> open_chunk =
      is_next_chunk_open() ? std::exchange(open_chunk_, std::nullopt) : std::nullopt;
  KeyframeChunk chunk{vessel_};
  if (is_at_prefix(*cursor_, prefix_)) chunk = read_stored_chunk(*cursor_);
  SUBSPACE_RETURN_IF_ERROR(cursor_->get_status());
  if (open_chunk) {
    chunk.position = open_chunk->position;
    chunk.is_open = true;
    if (!open_chunk->segment.empty()) chunk.segments.push_back(open_chunk->segment);
  }
  return chunk;
}

}  // namespace subspace
