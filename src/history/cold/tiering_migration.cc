#include "history/cold/tiering_migration.h"

#include <algorithm>
#include <array>
#include <map>

#include "history/cold/cold_run.h"
#include "history/reads/chunk_scanner.h"
#include "storage/key_prefix.h"
#include "tiering/local_blocks.h"

namespace subspace {
namespace {

constexpr size_t kSliceBytes = size_t{1} << 20;

StatusOr<size_t> request_blocks(ArchiveContext& context, const KeyframeChunk& chunk) {
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions, chunk.decode_versions());
  for (const VersionPtr& version : versions) {
    if (const std::optional<BlockReference> block = find_stub_reference(*version)) {
      LocalBlocks(context.shard, context.store).request_copy(*block, chunk.vessel, context.batch);
    }
  }
  size_t byte_count = 0;
  for (const std::string& segment : chunk.segments) byte_count += segment.size();
  return byte_count;
}

// Each of these three handles the record at `cursor`, advances it, and returns the bytes read.

StatusOr<size_t> scan_segment(ArchiveContext& context, Cursor& cursor) {
  SUBSPACE_ASSIGN_OR_RETURN(const ColdSegment segment, decode_segment_record(cursor.get_value()));
  if (segment.kind == ColdKind::kChat) {
    SUBSPACE_RETURN_IF_ERROR(
        SegmentCatalog(context.shard, context.store)
            .write_purge_request({segment.id, context.log_time}, context.batch));
  }
  const size_t byte_count = cursor.get_value().size();
  cursor.move_next();
  return byte_count;
}

StatusOr<size_t> scan_open_chunk(ArchiveContext& context, Cursor& cursor) {
  const std::string key(cursor.get_key());
  const std::string value(cursor.get_value());
  cursor.move_next();
  const bool is_summary = key == make_shard_prefix(context.shard);
  if (is_summary) return value.size();
  const VesselId vessel = parse_vessel_key(key);
  SUBSPACE_ASSIGN_OR_RETURN(const VesselRecord record, decode_vessel_record(value, vessel));
  if (!record.open_chunk) return value.size();
  ChunkScanner chunks(context.store, context.shard, vessel, record.open_chunk,
                      record.open_chunk->position);
  SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, chunks.read_next_chunk());
  return request_blocks(context, chunk);
}

StatusOr<size_t> scan_stored_chunk(ArchiveContext& context, Cursor& cursor) {
  const KeyframeChunk chunk = read_stored_chunk(cursor);
  SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
  return request_blocks(context, chunk);
}

struct Phase {
  Table table;
  std::string key_prefix;
  StatusOr<size_t> (*scan_record)(ArchiveContext&, Cursor&);
};

}  // namespace

Status continue_tiering_migration(ArchiveContext& context) {
  const std::string position_key =
      make_tiering_prefix(context.shard, TieringRecordKind::kMigration);
  SUBSPACE_ASSIGN_OR_RETURN(auto position, context.store.get(kTieringTable, position_key));
  SUBSPACE_ASSIGN_OR_RETURN(
      const bool is_first_slice,
      SegmentCatalog(context.shard, context.store).upgrade_revision_record(context.batch));
  if (is_first_slice) position = std::string(1, '\0');
  if (!position) return absl::OkStatus();

  // Open chunks precede stored ones, because a stub may move from the one to the other.
  const std::array phases = {
      Phase{kTieringTable, make_tiering_prefix(context.shard, TieringRecordKind::kSegment),
            scan_segment},
      Phase{Table::kHeads, make_shard_prefix(context.shard), scan_open_chunk},
      Phase{Table::kKeyframes, make_shard_prefix(context.shard), scan_stored_chunk}};
  ByteReader reader(*position);
  auto phase_index = reader.read_big_endian<uint8_t>();
  std::string_view start_key = reader.get_remainder();
  for (size_t scanned_bytes = 0; phase_index < phases.size(); ++phase_index, start_key = {}) {
    const Phase& phase = phases[phase_index];
    const std::unique_ptr<Cursor> cursor = context.store.create_cursor(phase.table);
    cursor->seek_at_or_after(start_key.empty() ? phase.key_prefix : start_key);
    while (is_at_prefix(*cursor, phase.key_prefix)) {
      if (scanned_bytes >= kSliceBytes) {
        context.batch.put(kTieringTable, position_key,
                          static_cast<char>(phase_index) + std::string(cursor->get_key()));
        return absl::OkStatus();
      }
      SUBSPACE_ASSIGN_OR_RETURN(const size_t byte_count, phase.scan_record(context, *cursor));
      scanned_bytes += byte_count;
    }
    SUBSPACE_RETURN_IF_ERROR(cursor->get_status());
  }
  context.batch.erase(kTieringTable, position_key);
  return absl::OkStatus();
}

StatusOr<bool> requires_local_copy(const KeyValueReader& store, ShardId shard, BlockReference block,
                                   const std::string& payload) {
  SUBSPACE_ASSIGN_OR_RETURN(const VesselId vessel,
                            LocalBlocks(shard, store).find_requested_vessel(block));
  if (vessel == VesselId()) return true;
  const KeyframeChunk moved_chunk{.vessel = vessel, .segments = {payload}};
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> keyframes, moved_chunk.decode_versions());
  if (keyframes.empty()) return false;

  // The successor of a run's last keyframe is in a local chunk.
  std::map<uint64_t, UniverseTime> stamps_by_sequence;
  const auto add_stamps = [&](const std::vector<VersionPtr>& versions) {
    for (const VersionPtr& version : versions)
      stamps_by_sequence[version->sequence] = version->stamp;
  };
  add_stamps(keyframes);
  SUBSPACE_ASSIGN_OR_RETURN(VesselRecord record, read_vessel_record(store, shard, vessel));
  ChunkScanner chunks(store, shard, vessel, std::move(record.open_chunk),
                      VersionPosition{keyframes.front()->stamp, keyframes.front()->sequence});
  while (stamps_by_sequence.rbegin()->first == keyframes.back()->sequence &&
         chunks.find_next_position()) {
    SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, chunks.read_next_chunk());
    SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions, chunk.decode_versions());
    add_stamps(versions);
  }
  SUBSPACE_RETURN_IF_ERROR(chunks.get_status());
  return std::ranges::any_of(keyframes, [&](const VersionPtr& keyframe) {
    const auto successor = stamps_by_sequence.upper_bound(keyframe->sequence);
    return keyframe->attributes->has_visitors() ||
           (successor != stamps_by_sequence.end() &&
            !is_superseded_under_thrust(keyframe->motion, successor->second));
  });
}

}  // namespace subspace
