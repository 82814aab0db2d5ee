#include "history/version_reader.h"

#include <algorithm>
#include <numeric>

#include "history/chunk.h"
#include "history/record_format.h"

namespace subspace {

StatusOr<VersionRange> VersionReader::read_range(ClusterTime detail_cutoff) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto record,
                            read_vessel_record(snapshot_, shard_, query_.vessel));
  if (!record) return recent_.range;  // cleanup has erased the vessel since the call

  const std::span detail(std::ranges::upper_bound(record->detail_chunks, detail_cutoff, {},
                                                  &DetailChunkEntry::write_time),
                         record->detail_chunks.end());
  if (detail.empty() || !can_start_at(query_, detail.front().first)) {
    const uint64_t first_exact = detail.empty() ? ~uint64_t{0} : detail.front().first.sequence;
    SUBSPACE_RETURN_IF_ERROR(read_keyframes(std::min(first_exact, recent_.stored_end_sequence)));
  }
  SUBSPACE_RETURN_IF_ERROR(read_detail(detail));
  return collector_.finish(recent_.range);
}

Status VersionReader::collect_chunk(std::string_view chunk, uint64_t end_sequence) {
  return visit_chunk(chunk, query_.vessel, query_.interval.start, [&](const VersionPtr& version) {
    if (version->sequence >= end_sequence) return false;
    collector_.add_version(version);
    return !collector_.is_complete();
  });
}

Status VersionReader::read_keyframes(uint64_t end_sequence) {
  const std::string prefix = make_vessel_key(shard_, query_.vessel);
  const std::unique_ptr<Cursor> cursor = snapshot_.create_cursor(Table::kKeyframes);
  SUBSPACE_RETURN_IF_ERROR(seek_first_chunk(*cursor, prefix));
  for (; is_at_prefix(*cursor, prefix); cursor->move_next()) {
    if (parse_chunk_key(cursor->get_key()).sequence >= end_sequence) break;
    SUBSPACE_RETURN_IF_ERROR(collect_chunk(cursor->get_value(), end_sequence));
    if (collector_.is_complete()) break;
  }
  return cursor->get_status();
}

// Moves to the last chunk at which the query can start, or else to the vessel's first chunk.
Status VersionReader::seek_first_chunk(Cursor& cursor, const std::string& prefix) const {
  const auto make_key = [&](UniverseTime stamp, uint64_t sequence) {
    return make_chunk_key(shard_, query_.vessel, {stamp, sequence});
  };
  VersionPosition target{query_.interval.start, ~uint64_t{0}};
  // Keys are ordered by stamp, so a sequence is found by bisecting the later stamps. The first
  // probe is at `low`, which ends the search at once if the interval's start is the tighter bound.
  UniverseTime high = kMaxUniverseTime;
  UniverseTime low = std::min(target.stamp, high) + 1ms;
  for (UniverseTime probe = low; query_.after_sequence > 0 && low <= high;
       probe = UniverseTime(std::midpoint(low.value, high.value))) {
    cursor.seek_at_or_after(make_key(probe, 0));
    SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
    if (is_at_prefix(cursor, prefix) &&
        parse_chunk_key(cursor.get_key()).sequence <= query_.after_sequence) {
      target = {parse_chunk_key(cursor.get_key()).stamp, query_.after_sequence};
      low = target.stamp + 1ms;
    } else {
      high = probe - 1ms;
    }
  }
  cursor.seek_at_or_before(make_key(target.stamp, target.sequence));
  SUBSPACE_RETURN_IF_ERROR(cursor.get_status());
  if (!is_at_prefix(cursor, prefix)) cursor.seek_at_or_after(prefix);
  return cursor.get_status();
}

Status VersionReader::read_detail(std::span<const DetailChunkEntry> entries) {
  auto entry = std::ranges::partition_point(
      entries, [&](const DetailChunkEntry& chunk) { return can_start_at(query_, chunk.first); });
  if (entry != entries.begin()) --entry;
  for (; entry != entries.end() && !collector_.is_complete(); ++entry) {
    if (entry->first.sequence >= recent_.stored_end_sequence) break;
    const std::string key = make_chunk_key(shard_, query_.vessel, entry->first);
    SUBSPACE_ASSIGN_OR_RETURN(const auto value, snapshot_.get(Table::kDetail, key));
    if (!value) return make_malformed_error("detail chunk", query_.vessel);
    ByteReader reader(*value);
    reader.read_bytes(sizeof(ClusterTime));
    SUBSPACE_RETURN_IF_ERROR(collect_chunk(reader.get_remainder(), recent_.stored_end_sequence));
  }
  return absl::OkStatus();
}

}  // namespace subspace
