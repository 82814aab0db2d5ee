#include "history/vessel_record.h"

#include "history/chunk.h"
#include "history/record_format.h"

namespace subspace {
namespace {

constexpr uint8_t kHasLastKeyframe = 1;
constexpr uint8_t kWasThrusting = 2;
constexpr uint8_t kHasSmallChunk = 4;
constexpr uint8_t kIsInCleanupQueue = 8;
constexpr uint8_t kHasLargeChunk = 16;

void append_position(std::string& output, VersionPosition position, VersionPosition base = {}) {
  append_varint(output, (position.stamp - base.stamp).count());
  append_varint(output, position.sequence - base.sequence);
}

VersionPosition read_position(ByteReader& reader, VersionPosition base = {}) {
  return {base.stamp + Milliseconds(reader.read_varint()), base.sequence + reader.read_varint()};
}

}  // namespace

std::string pack_head(const SolarSystem& system, const Head& head) {
  std::string packed_head;
  append_varint(packed_head, (head.version->stamp - head.tubes.head_start).count());
  append_varint(packed_head, head.tubes.open_tube ? 1 : 0);
  if (head.tubes.open_tube) append_tube(packed_head, *head.tubes.open_tube);
  ChunkEncoder encoder(system);
  encoder.append(*head.version);
  return packed_head + encoder.finish();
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
  std::string bytes = begin_record();
  append_length_prefixed(bytes, record.packed_head);
  if (record.is_removed()) append_position(bytes, record.tombstone);
  append_varint(bytes, (record.keyframes.last_keyframe ? kHasLastKeyframe : 0) |
                           (record.keyframes.was_thrusting ? kWasThrusting : 0) |
                           (record.open_chunks.small ? kHasSmallChunk : 0) |
                           (record.open_chunks.large ? kHasLargeChunk : 0) |
                           (record.is_in_cleanup_queue ? kIsInCleanupQueue : 0));
  if (record.keyframes.last_keyframe) append_motion(bytes, *record.keyframes.last_keyframe);
  if (record.open_chunks.small) append_position(bytes, *record.open_chunks.small);
  if (record.open_chunks.large) append_position(bytes, *record.open_chunks.large);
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
  record.keyframes.was_thrusting = (flags & kWasThrusting) != 0;
  record.is_in_cleanup_queue = (flags & kIsInCleanupQueue) != 0;
  if ((flags & kHasLastKeyframe) != 0) record.keyframes.last_keyframe = read_motion(reader);
  if ((flags & kHasSmallChunk) != 0) record.open_chunks.small = read_position(reader);
  if ((flags & kHasLargeChunk) != 0) record.open_chunks.large = read_position(reader);
  for (DetailChunkEntry entry; !reader.is_empty();) {
    entry = {read_position(reader, entry.first),
             entry.write_time + Milliseconds(reader.read_varint())};
    record.detail_chunks.push_back(entry);
  }
  if (reader.has_failed()) return make_malformed_error("record", vessel);
  return record;
}

StatusOr<std::optional<VesselRecord>> read_vessel_record(const KeyValueReader& store, ShardId shard,
                                                         VesselId vessel) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto bytes,
                            store.get(Table::kHeads, make_vessel_key(shard, vessel)));
  if (!bytes) return std::optional<VesselRecord>();
  SUBSPACE_ASSIGN_OR_RETURN(VesselRecord record, decode_vessel_record(*bytes, vessel));
  return std::optional(std::move(record));
}

}  // namespace subspace
