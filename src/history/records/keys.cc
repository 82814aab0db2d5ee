#include "history/records/keys.h"

namespace subspace {
namespace {

constexpr size_t kShardPrefixBytes = sizeof(ShardId);
constexpr uint64_t kSignBit = uint64_t{1} << 63;
// The first class has durations up to 35 minutes, and each further one up to 8 times as long.
constexpr int kFirstBucketBits = 21;
constexpr int kBucketBitsPerClass = 3;

void append_ordered_time(std::string& key, UniverseTime time) {
  append_big_endian(key, static_cast<uint64_t>(time.value) ^ kSignBit);
}

UniverseTime read_ordered_time(ByteReader& reader) {
  return UniverseTime(static_cast<int64_t>(reader.read_big_endian<uint64_t>() ^ kSignBit));
}

void append_membership(std::string& key, Membership membership) {
  key.push_back(static_cast<char>(membership.kind));
  append_big_endian(key, membership.id);
}

ByteReader skip_prefix(std::string_view key, size_t prefix_bytes) {
  ByteReader reader(key);
  reader.read_bytes(prefix_bytes);
  return reader;
}

}  // namespace

std::string make_vessel_key(ShardId shard, VesselId vessel) {
  std::string key = make_shard_prefix(shard);
  append_big_endian(key, vessel.value);
  return key;
}

VesselId parse_vessel_key(std::string_view key) {
  return VesselId(skip_prefix(key, kShardPrefixBytes).read_big_endian<uint64_t>());
}

std::string make_chunk_key(ShardId shard, VesselId vessel, VersionPosition first) {
  std::string key = make_vessel_key(shard, vessel);
  append_ordered_time(key, first.stamp);
  append_big_endian(key, first.sequence);
  return key;
}

VersionPosition parse_chunk_key(std::string_view key) {
  ByteReader reader = skip_prefix(key, kShardPrefixBytes + sizeof(VesselId));
  return {read_ordered_time(reader), reader.read_big_endian<uint64_t>()};
}

std::string make_segment_key(ShardId shard, VesselId vessel, VersionPosition first,
                             uint8_t segment_index) {
  return make_chunk_key(shard, vessel, first) + static_cast<char>(segment_index);
}

std::string make_index_prefix(ShardId shard, IndexKind kind) {
  return make_shard_prefix(shard) + static_cast<char>(kind);
}

std::string make_tombstone_key(ShardId shard, VesselId vessel) {
  std::string key = make_index_prefix(shard, IndexKind::kTombstone);
  append_big_endian(key, vessel.value);
  return key;
}

std::string make_closed_tube_key(ShardId shard, UniverseTime end, VesselId vessel) {
  std::string key = make_index_prefix(shard, IndexKind::kClosedTube);
  append_ordered_time(key, end);
  append_big_endian(key, vessel.value);
  return key;
}

UniverseTime parse_closed_tube_end(std::string_view key) {
  ByteReader reader = skip_prefix(key, kShardPrefixBytes + sizeof(IndexKind));
  return read_ordered_time(reader);
}

std::string make_membership_prefix(ShardId shard, Membership membership) {
  std::string key = make_index_prefix(shard, IndexKind::kMembership);
  append_membership(key, membership);
  return key;
}

std::string make_membership_key(ShardId shard, Membership membership, VesselId vessel) {
  std::string key = make_membership_prefix(shard, membership);
  append_big_endian(key, vessel.value);
  return key;
}

VesselId parse_trailing_vessel(std::string_view key) {
  return VesselId(skip_prefix(key, key.size() - sizeof(VesselId)).read_big_endian<uint64_t>());
}

uint8_t classify_duration(Milliseconds duration) {
  uint8_t duration_class = 0;
  while (get_time_bucket(duration_class, UniverseTime() + duration) > 0) ++duration_class;
  return duration_class;
}

int64_t get_time_bucket(uint8_t duration_class, UniverseTime time) {
  return time.value >> (kFirstBucketBits + kBucketBitsPerClass * duration_class);
}

std::string make_ended_membership_prefix(ShardId shard, Membership membership) {
  std::string key = make_index_prefix(shard, IndexKind::kEndedMembership);
  append_membership(key, membership);
  return key;
}

std::string make_time_bucket_prefix(ShardId shard, Membership membership, uint8_t duration_class,
                                    int64_t bucket) {
  std::string key = make_ended_membership_prefix(shard, membership);
  append_big_endian(key, duration_class);
  append_signed_varint(key, bucket);
  return key;
}

std::string make_ended_membership_key(ShardId shard, const EndedMembership& entry) {
  std::string key = make_time_bucket_prefix(shard, entry.membership, entry.duration_class,
                                            get_time_bucket(entry.duration_class, entry.end));
  append_big_endian(key, entry.vessel.value);
  append_ordered_time(key, entry.end);
  return key;
}

UniverseTime parse_ended_membership_end(std::string_view key) {
  ByteReader reader = skip_prefix(key, key.size() - sizeof(UniverseTime));
  return read_ordered_time(reader);
}

std::string make_cleanup_key(ShardId shard, const CleanupTask& task) {
  std::string key = make_index_prefix(shard, IndexKind::kCleanupQueue);
  append_ordered_time(key, task.time);
  append_big_endian(key, task.vessel.value);
  if (task.membership) append_membership(key, *task.membership);
  return key;
}

CleanupTask parse_cleanup_key(std::string_view key) {
  ByteReader reader = skip_prefix(key, kShardPrefixBytes + sizeof(IndexKind));
  CleanupTask task{read_ordered_time(reader), VesselId(reader.read_big_endian<uint64_t>())};
  if (!reader.is_empty()) {
    task.membership = Membership{static_cast<Membership::Kind>(reader.read_big_endian<uint8_t>()),
                                 reader.read_big_endian<uint64_t>()};
  }
  return task;
}

}  // namespace subspace
