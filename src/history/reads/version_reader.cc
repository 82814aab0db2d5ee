#include "history/reads/version_reader.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "history/cold/cold_run_expander.h"
#include "history/records/record_format.h"

namespace subspace {

Status VersionReader::complete_reads(std::span<StoredRead> reads) {
  for (StoredRead& read : reads) SUBSPACE_RETURN_IF_ERROR(complete_read(read, detail_cutoff_));
  return absl::OkStatus();
}

Status VersionReader::complete_read(StoredRead& read, ClusterTime detail_cutoff) {
  if (read.recent.stored_end_sequence == RecentVersions::kUntilRemoval) {
    SUBSPACE_ASSIGN_OR_RETURN(read.recent.stored_end_sequence, read_removed_end_sequence(read));
  }
  if (read.recent.is_complete()) return absl::OkStatus();
  ++counters_.vessel_count;
  VesselRecord record;
  if (const std::string* bytes = read.cache->find_record(read.query.vessel)) {
    SUBSPACE_ASSIGN_OR_RETURN(record, decode_vessel_record(*bytes, read.query.vessel));
  }
  const std::span detail(std::ranges::upper_bound(record.detail_chunks, detail_cutoff, {},
                                                  &DetailChunkEntry::write_time),
                         record.detail_chunks.end());

  RangeCollector collector(read.query);
  const uint64_t end_sequence = read.recent.stored_end_sequence;
  const auto get_first_sequence = [&](auto chunk) {
    return chunk == detail.end() ? end_sequence : std::min(chunk->first.sequence, end_sequence);
  };
  auto chunk = std::ranges::partition_point(
      detail, [&](const DetailChunkEntry& entry) { return can_start_at(read.query, entry.first); });
  if (chunk != detail.begin()) {
    --chunk;
  } else {
    SUBSPACE_ASSIGN_OR_RETURN(
        const bool has_all_blocks,
        collect_keyframes(read, record, get_first_sequence(chunk), collector));
    if (!has_all_blocks) return absl::OkStatus();
  }
  collector.skip_through(record.last_erased_sequence);
  for (; get_first_sequence(chunk) < end_sequence && !collector.is_complete(); ++chunk) {
    SUBSPACE_ASSIGN_OR_RETURN(const std::optional<uint64_t> last_sequence,
                              collect_detail(read, chunk->first, collector));
    if (!last_sequence) return complete_read(read, chunk->write_time);
    const uint64_t next_sequence = get_first_sequence(chunk + 1);
    if (collector.is_complete() || *last_sequence + 1 >= next_sequence) continue;
    collector.skip_through(*last_sequence);
    SUBSPACE_ASSIGN_OR_RETURN(const bool has_all_blocks,
                              collect_keyframes(read, record, next_sequence, collector));
    if (!has_all_blocks) return absl::OkStatus();
  }
  read.recent = {collector.finish(read.recent.range)};
  return absl::OkStatus();
}

// Zero if the vessel has no version that the query could select.
StatusOr<uint64_t> VersionReader::read_removed_end_sequence(const StoredRead& read) {
  const VesselId vessel = read.query.vessel;
  ++counters_.lookup_count;
  SUBSPACE_ASSIGN_OR_RETURN(const VesselRecord record,
                            read_vessel_record(store_, read.shard, vessel));
  return record.tombstone.sequence > read.query.after_sequence ? record.tombstone.sequence + 1 : 0;
}

// Returns false if a block of the object store is missing.
StatusOr<bool> VersionReader::collect_keyframes(const StoredRead& read, const VesselRecord& record,
                                                uint64_t end_sequence, RangeCollector& collector) {
  ColdRunExpander expander(store_, read.shard, blocks_, collector, end_sequence,
                           read.may_end_early);
  const auto visitor = [&](const VersionPtr& version) { return expander.add_version(version); };
  ChunkDecoder decoder(read.query.vessel, read.query.interval.start, visitor);
  SUBSPACE_RETURN_IF_ERROR(
      read_keyframes(read.shard, collector.get_query(), record.open_chunk, decoder));
  SUBSPACE_RETURN_IF_ERROR(expander.get_status());
  return !expander.lacks_block();
}

Status VersionReader::read_keyframes(ShardId shard, const VersionQuery& query,
                                     const std::optional<OpenChunk>& cached_chunk,
                                     ChunkDecoder& decoder) {
  if (cached_chunk && cached_chunk->stored_segment_count == 0 &&
      can_start_at(query, cached_chunk->position)) {
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(cached_chunk->segment));
    return decoder.finish_chunk();
  }
  if (!snapshot_) {
    snapshot_ = store_.create_snapshot();
    cursor_ = snapshot_->create_prefix_cursor(Table::kKeyframes);
  }
  const std::string prefix = make_vessel_key(shard, query.vessel);
  SUBSPACE_ASSIGN_OR_RETURN(const std::string next_key,
                            read_start_chunk(shard, query, prefix, decoder));
  if (decoder.has_stopped()) return absl::OkStatus();
  ++counters_.lookup_count;
  for (cursor_->seek_at_or_after(next_key); is_at_prefix(*cursor_, prefix); cursor_->move_next()) {
    if (is_first_segment_key(cursor_->get_key())) SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(cursor_->get_value()));
    if (decoder.has_stopped()) return absl::OkStatus();
  }
  SUBSPACE_RETURN_IF_ERROR(cursor_->get_status());

  // The cached record may be older than the segments of the snapshot.
  ++counters_.lookup_count;
  SUBSPACE_ASSIGN_OR_RETURN(const VesselRecord record,
                            read_vessel_record(*snapshot_, shard, query.vessel));
  if (const std::optional<OpenChunk>& chunk = record.open_chunk; chunk && !chunk->segment.empty()) {
    if (chunk->stored_segment_count == 0) SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(chunk->segment));
  }
  return decoder.finish_chunk();
}

// The last chunk at which the query can start is the last one at or before the result.
StatusOr<VersionPosition> VersionReader::find_start_position(ShardId shard,
                                                             const VersionQuery& query,
                                                             const std::string& prefix) {
  Cursor& cursor = *cursor_;
  VersionPosition target{query.interval.start, ~uint64_t{0}};
  // Keys are ordered by stamp, so a sequence is found by bisecting the later stamps. The first
  // probe is at `low`, which ends the search at once if the interval's start is the tighter bound.
  UniverseTime high = kMaxUniverseTime;
  UniverseTime low = std::min(target.stamp, high) + 1ms;
  for (UniverseTime probe = low; query.after_sequence > 0 && low <= high;
       probe = UniverseTime(std::midpoint(low.value, high.value))) {
    ++counters_.lookup_count;
    cursor.seek_at_or_after(make_chunk_key(shard, query.vessel, {probe, 0}));
    SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
    if (is_at_prefix(cursor, prefix) &&
        parse_chunk_key(cursor.get_key()).sequence <= query.after_sequence) {
      target = {parse_chunk_key(cursor.get_key()).stamp, query.after_sequence};
      low = target.stamp + 1ms;
    } else {
      high = probe - 1ms;
    }
  }
  return target;
}

// Decodes the stored segments of the last chunk at which the query can start, if there is one.
// Returns a key between that chunk and the next.
StatusOr<std::string> VersionReader::read_start_chunk(ShardId shard, const VersionQuery& query,
                                                      const std::string& prefix,
                                                      ChunkDecoder& decoder) {
  SUBSPACE_ASSIGN_OR_RETURN(const VersionPosition start, find_start_position(shard, query, prefix));
  Cursor& cursor = *cursor_;
  ++counters_.lookup_count;
  cursor.seek_at_or_before(make_segment_key(shard, query.vessel, start, UINT8_MAX));
  SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
  if (!is_at_prefix(cursor, prefix)) return prefix;

  std::string next_key = std::string(cursor.get_key()) + '\0';
  std::vector segments{std::string(cursor.get_value())};
  while (!is_first_segment_key(cursor.get_key())) {
    cursor.move_previous();
    SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
    if (!is_at_prefix(cursor, prefix)) return make_malformed_error("chunk", query.vessel);
    segments.emplace_back(cursor.get_value());
  }
  for (const std::string& segment : std::views::reverse(segments)) {
    SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(segment));
  }
  return next_key;
}

// Detail is never overwritten, so it needs no snapshot. Returns the last sequence that it decoded,
// or nothing if the chunk has expired, as when the source of a snapshot was ahead of this replica.
StatusOr<std::optional<uint64_t>> VersionReader::collect_detail(const StoredRead& read,
                                                                VersionPosition first,
                                                                RangeCollector& collector) {
  ++counters_.lookup_count;
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto value,
      store_.get(Table::kDetail, make_chunk_key(read.shard, read.query.vessel, first)));
  std::optional<uint64_t> last_sequence;
  if (!value) return last_sequence;
  const auto visitor = [&](const VersionPtr& version) {
    last_sequence = version->sequence;
    return collector.add_version_before(version, read.recent.stored_end_sequence);
  };
  ChunkDecoder decoder(read.query.vessel, read.query.interval.start, visitor);
  ByteReader reader(*value);
  reader.read_bytes(sizeof(ClusterTime));
  SUBSPACE_RETURN_IF_ERROR(decoder.decode_segment(reader.get_remainder()));
  SUBSPACE_RETURN_IF_ERROR(decoder.finish_chunk());
  return last_sequence;
}

}  // namespace subspace
