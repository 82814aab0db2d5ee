#include "history/records/vessel_record.h"

#include "history/codec/chunk.h"
#include "history/records/record_format.h"

namespace subspace {
namespace {

constexpr uint8_t kHasOpenChunk = 1;
constexpr uint8_t kWasThrusting = 2;
constexpr uint8_t kIsInCleanupQueue = 4;
constexpr uint8_t kEndsWithBurn = 8;
constexpr uint8_t kHasErasedDetail = 16;
constexpr uint8_t kHasFormerVisitors = 32;

void append_former_visitors(std::string& bytes, const FormerVisitors& visitors) {
  append_varint(bytes, visitors.size());
  for (const FormerVisitor& visitor : visitors) {
    append_big_endian(bytes, visitor.id.value);
    append_signed_varint(bytes, visitor.detach_stamp.value);
    append_signed_varint(bytes, visitor.dock_stamp.value);
  }
}

FormerVisitors read_former_visitors(ByteReader& reader) {
  FormerVisitors visitors;
  for (uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    visitors.push_back({VesselId(reader.read_big_endian<uint64_t>()),
                        UniverseTime(reader.read_signed_varint()),
                        UniverseTime(reader.read_signed_varint())});
  }
  return visitors;
}

}  // namespace

std::string pack_head(const SolarSystem& system, const Version& version, const TubeState& tubes) {
  constexpr size_t kExpectedTubeBytes = 96;
  ChunkEncoder encoder(system);
  encoder.append(version);
  std::string packed_head;
  packed_head.reserve(kExpectedTubeBytes + encoder.get_segment_size());
  append_varint(packed_head, (version.stamp - tubes.head_start).count());
  append_varint(packed_head, tubes.open_tube ? 1 : 0);
  if (tubes.open_tube) append_tube(packed_head, *tubes.open_tube);
  return encoder.finish(std::move(packed_head));
}

StatusOr<Head> unpack_head(std::string_view packed_head, VesselId vessel) {
  ByteReader reader(packed_head);
  Head head;
  const Milliseconds motion_age(reader.read_varint());
  if (reader.read_varint() != 0) head.tubes.open_tube = read_tube(reader);
  SUBSPACE_ASSIGN_OR_RETURN(auto versions, decode_chunk(reader.get_remainder(), vessel));
  head.version = std::move(versions.front());
  head.tubes.head_start = head.version->stamp - motion_age;
  return head;
}

std::string encode_vessel_record(const VesselRecord& record) {
  constexpr size_t kExpectedOpenChunkBytes = 1024;
  std::string bytes = begin_record();
  bytes.reserve(record.packed_head.size() + (record.open_chunk ? kExpectedOpenChunkBytes : 8));
  append_length_prefixed(bytes, record.packed_head);
  if (record.is_removed()) append_position(bytes, record.tombstone);
  const bool has_erased_detail =
      !record.detail_chunks.empty() &&
      record.detail_chunks.front().first.sequence <= record.last_erased_sequence;
  append_varint(
      bytes, (has_erased_detail ? kHasErasedDetail : 0) | (record.open_chunk ? kHasOpenChunk : 0) |
                 (record.open_chunk && record.open_chunk->ends_with_burn ? kEndsWithBurn : 0) |
                 (record.former_visitors.empty() ? 0 : kHasFormerVisitors) |
                 (record.was_thrusting ? kWasThrusting : 0) |
                 (record.is_in_cleanup_queue ? kIsInCleanupQueue : 0));
  if (const std::optional<OpenChunk>& chunk = record.open_chunk) {
    append_position(bytes, chunk->position);
    append_big_endian(bytes, chunk->stored_segment_count);
    append_length_prefixed(bytes, chunk->encoder_state);
    append_length_prefixed(bytes, chunk->segment);
  }
  if (has_erased_detail) append_varint(bytes, record.last_erased_sequence);
  if (!record.former_visitors.empty()) append_former_visitors(bytes, record.former_visitors);
  DetailChunkEntry previous;
  for (const DetailChunkEntry& entry : record.detail_chunks) {
    append_position(bytes, entry.first, previous.first);
    append_varint(bytes, (entry.write_time - previous.write_time).count());
    previous = entry;
  }
  return bytes;
}

StatusOr<VesselRecord> decode_vessel_record(std::string_view bytes, VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(ByteReader reader, open_record(bytes, "vessel record"));
  VesselRecord record;
  record.packed_head = reader.read_length_prefixed();
  if (record.is_removed()) record.tombstone = read_position(reader);
  const uint64_t flags = reader.read_varint();
  record.was_thrusting = (flags & kWasThrusting) != 0;
  record.is_in_cleanup_queue = (flags & kIsInCleanupQueue) != 0;
  if ((flags & kHasOpenChunk) != 0) {
    record.open_chunk = {read_position(reader), reader.read_big_endian<uint8_t>(),
                         std::string(reader.read_length_prefixed()),
                         std::string(reader.read_length_prefixed()), (flags & kEndsWithBurn) != 0};
  }
  if ((flags & kHasErasedDetail) != 0) record.last_erased_sequence = reader.read_varint();
  if ((flags & kHasFormerVisitors) != 0) record.former_visitors = read_former_visitors(reader);
  constexpr size_t kMinEntryBytes = 3;
  record.detail_chunks.reserve(reader.get_remainder().size() / kMinEntryBytes);
  for (DetailChunkEntry entry; !reader.is_empty();) {
    entry = {read_position(reader, entry.first),
             entry.write_time + Milliseconds(reader.read_varint())};
    record.detail_chunks.push_back(entry);
  }
  if (reader.has_failed()) return make_malformed_error("record", vessel);
  return record;
}

StatusOr<VesselRecord> read_vessel_record(const KeyValueReader& store, ShardId shard,
                                          VesselId vessel) {
  // A record moves only in this direction, so no snapshot is needed.
  SUBSPACE_ASSIGN_OR_RETURN(auto bytes, store.get(Table::kHeads, make_vessel_key(shard, vessel)));
  if (!bytes) {
    SUBSPACE_ASSIGN_OR_RETURN(bytes, store.get(Table::kTubes, make_tombstone_key(shard, vessel)));
  }
  if (!bytes) return VesselRecord();
  return decode_vessel_record(*bytes, vessel);
}

}  // namespace subspace
