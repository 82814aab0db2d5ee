#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/time.h"
#include "storage/key_prefix.h"

namespace subspace {

// The keys of history's records; docs/history.md lists them.

// Versions of one vessel have the same order by stamp and by sequence.
struct VersionPosition {
  UniverseTime stamp;
  uint64_t sequence = 0;
};

// The key of a vessel's record in kHeads, and the prefix of its chunks.
std::string make_vessel_key(ShardId shard, VesselId vessel);
VesselId parse_vessel_key(std::string_view key);

// The key in kDetail, and the prefix in kKeyframes. `first` is the version with which the chunk was
// created.
std::string make_chunk_key(ShardId shard, VesselId vessel, VersionPosition first);
VersionPosition parse_chunk_key(std::string_view key);

std::string make_segment_key(ShardId shard, VesselId vessel, VersionPosition first,
                             uint8_t segment_index);
inline bool is_first_segment_key(std::string_view key) { return key.ends_with('\0'); }

// The records that share kTubes, with those of TieringRecordKind.
enum class IndexKind : char {
  kDictionary = 'd',
  kEndedMembership = 'e',
  kTubeJournal = 'j',  // in kQueues
  kMembership = 'm',
  kCleanupQueue = 'q',
  kClosedTube = 't',
  kTombstone = 'x'
};
std::string make_index_prefix(ShardId shard, IndexKind kind);

std::string make_tombstone_key(ShardId shard, VesselId vessel);

// Ordered by end time, so that cleanup erases a prefix.
std::string make_closed_tube_key(ShardId shard, UniverseTime end, VesselId vessel);
UniverseTime parse_closed_tube_end(std::string_view key);

// A set of vessels: those around one body, of one owner or with one definition.
struct Membership {
  enum class Kind : char { kBody = 'b', kDefinition = 'd', kOwner = 'o' };
  friend auto operator<=>(const Membership&, const Membership&) = default;

  Kind kind;
  // For a definition, the first 8 bytes of its hash.
  uint64_t id;
};
std::string make_membership_prefix(ShardId shard, Membership membership);
std::string make_membership_key(ShardId shard, Membership membership, VesselId vessel);
// For the keys of closed tubes and memberships.
VesselId parse_trailing_vessel(std::string_view key);

// Ended memberships are grouped by the magnitude of their duration, and then into buckets by end
// time. A bucket is as wide as its longest duration, so two buckets per class cover any one time.
struct EndedMembership {
  Membership membership;
  uint8_t duration_class = 0;
  VesselId vessel;
  UniverseTime end;
};
uint8_t classify_duration(Milliseconds duration);
int64_t get_time_bucket(uint8_t duration_class, UniverseTime time);
std::string make_ended_membership_prefix(ShardId shard, Membership membership);
std::string make_time_bucket_prefix(ShardId shard, Membership membership, uint8_t duration_class,
                                    int64_t bucket);
std::string make_ended_membership_key(ShardId shard, const EndedMembership& entry);
UniverseTime parse_ended_membership_end(std::string_view key);

// Once the cleanup floor has passed `time`, a vessel may have something to delete: a membership, or
// otherwise versions.
struct CleanupTask {
  UniverseTime time;
  VesselId vessel;
  std::optional<Membership> membership;
  // Of an EndedMembership. It is the task's value.
  std::optional<uint8_t> duration_class;
};
std::string make_cleanup_key(ShardId shard, const CleanupTask& task);
CleanupTask parse_cleanup_key(std::string_view key);

}  // namespace subspace
