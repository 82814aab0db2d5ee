#include "history/cold/keyframe_source.h"

#include <algorithm>

#include "history/codec/chunk.h"
#include "history/cold/cold_run.h"
#include "history/reads/chunk_scanner.h"
#include "tiering/upload_queue.h"

namespace subspace {
namespace {

// A replica decodes everything from a vessel's first run in a segment to its last. So a segment
// takes only consecutive chunks of a vessel, and at most this many.
constexpr size_t kMaxChunksPerVessel = 16;

// `versions` are those of `chunk`. The successor of the last one is not known.
void queue_chunk_with_burn(ArchiveContext& context, const KeyframeChunk& chunk,
                           std::span<const VersionPtr> versions,
                           const FormerVisitors& former_visitors) {
  for (size_t index = 0; index < versions.size(); ++index) {
    if (is_burn_keyframe(*versions[index], former_visitors) &&
        (index + 1 == versions.size() ||
         is_superseded_under_thrust(versions[index]->motion, versions[index + 1]->stamp))) {
      return UploadQueue(context.shard, ColdKind::kKeyframes)
          .add_entry(context.batch, make_queued_chunk_name(chunk.vessel, chunk.position));
    }
  }
}

}  // namespace

std::string make_queued_chunk_name(VesselId vessel, VersionPosition position) {
  return make_chunk_key(ShardId(), vessel, position);
}

Status backfill_keyframe_queue(ArchiveContext& context) {
  const UploadQueue queue(context.shard, ColdKind::kKeyframes);
  const auto lists_visitor = [](const auto& version) {
    return version->attributes->has_visitors();
  };
  const auto scan_chunk = [&](Cursor& cursor) -> StatusOr<size_t> {
    const KeyframeChunk chunk = read_stored_chunk(cursor);
    SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions, chunk.decode_versions());
    VesselRecord record;
    if (std::ranges::any_of(versions, lists_visitor)) {
      SUBSPACE_ASSIGN_OR_RETURN(record,
                                read_vessel_record(context.store, context.shard, chunk.vessel));
    }
    queue_chunk_with_burn(context, chunk, versions, record.former_visitors);
    size_t byte_count = 0;
    for (const std::string& segment : chunk.segments) byte_count += segment.size();
    return byte_count;
  };
  return queue.continue_backfill({context.tiering.has_object_store, Table::kKeyframes,
                                  make_shard_prefix(context.shard), scan_chunk},
                                 context.store, context.batch);
}

Status queue_stored_burns(ArchiveContext& context, VesselId vessel, const VesselRecord& record,
                          UniverseTime start_time) {
  if (!context.tiering.has_object_store) return absl::OkStatus();
  ChunkScanner chunks(context.store, context.shard, vessel, record.open_chunk,
                      VersionPosition{start_time, 0});
  while (chunks.find_next_position()) {
    SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, chunks.read_next_chunk());
    SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions, chunk.decode_versions());
    queue_chunk_with_burn(context, chunk, versions, record.former_visitors);
  }
  return chunks.get_status();
}

Status KeyframeSource::collect_blocks(const KeyValueReader& store,
                                      ColdSegmentBuilder& builder) const {
  VesselId previous_vessel;
  uint64_t next_sequence = 0;
  size_t chunk_count = 0;
  const auto add_entry = [&](std::string_view name, std::string_view) -> StatusOr<bool> {
    const VesselId vessel = parse_vessel_key(name);
    const VersionPosition position = parse_chunk_key(name);
    if (vessel != previous_vessel) {
      chunk_count = 0;
    } else if (position.sequence != next_sequence || chunk_count == kMaxChunksPerVessel) {
      builder.request_next_segment();
      return true;
    }
    SUBSPACE_ASSIGN_OR_RETURN(const auto end_sequence, add_chunk(store, vessel, position, builder));
    // A backfill or an earlier release may have queued a chunk of which nothing can move. Its entry
    // stays, and must not keep the vessel's later chunks from moving.
    if (!end_sequence) return true;
    previous_vessel = vessel;
    next_sequence = *end_sequence;
    ++chunk_count;
    return !builder.is_full();
  };
  return UploadQueue(shard_, ColdKind::kKeyframes).visit_entries(store, add_entry);
}

StatusOr<std::optional<uint64_t>> KeyframeSource::add_chunk(const KeyValueReader& store,
                                                            VesselId vessel,
                                                            VersionPosition position,
                                                            ColdSegmentBuilder& builder) const {
  SUBSPACE_ASSIGN_OR_RETURN(VesselRecord record, read_vessel_record(store, shard_, vessel));
  ChunkScanner chunks(store, shard_, vessel, std::move(record.open_chunk), position);
  SUBSPACE_RETURN_IF_ERROR(chunks.get_status());
  if (!chunks.find_next_position()) return std::nullopt;
  SUBSPACE_ASSIGN_OR_RETURN(const KeyframeChunk chunk, chunks.read_next_chunk());
  SUBSPACE_ASSIGN_OR_RETURN(const std::vector<VersionPtr> versions, chunk.decode_versions());
  std::vector<VersionPosition> positions;
  for (const VersionPtr& version : versions)
    positions.push_back({version->stamp, version->sequence});
  const std::optional<VersionPosition> next_position = chunks.find_next_position();
  if (next_position) positions.push_back(*next_position);

  ChunkEncoder encoder(system_, ChunkEncoder::Lifetime::kPermanent);
  std::vector<ColdRun> runs;
  UniverseTime end_stamp;
  for (size_t index = 0; index + 1 < positions.size(); ++index) {
    if (!is_burn_keyframe(*versions[index], record.former_visitors) ||
        !is_superseded_under_thrust(versions[index]->motion, positions[index + 1].stamp)) {
      continue;
    }
    encoder.append(*versions[index]);
    if (runs.empty() || runs.back().end_sequence != positions[index].sequence) {
      runs.push_back({positions[index]});
    }
    runs.back().end_sequence = positions[index + 1].sequence;
    end_stamp = positions[index + 1].stamp;
  }
  if (runs.empty()) return std::nullopt;
  builder.add_block(encoder.finish(), end_stamp.value, encode_cold_runs(vessel, runs));
  return std::optional(next_position ? next_position->sequence : 0);
}

StatusOr<bool> KeyframeSource::is_block_live(const KeyValueReader& /*store*/,
                                             BlockReference /*reference*/, uint64_t tag) const {
  return UniverseTime(static_cast<int64_t>(tag)) >= cleanup_floor_;
}

}  // namespace subspace
