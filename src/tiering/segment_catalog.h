#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/key_value_store.h"
#include "tiering/cold_segment.h"

namespace subspace {

// Tiering's records share this table with history's indexes; see IndexKind.
inline constexpr Table kTieringTable = Table::kTubes;
enum class TieringRecordKind : char {
  kMigration = 'g',
  kRevisionTag = 'h',
  kLocalBlock = 'l',
  kBackupObject = 'o',  // only in backups
  kPurgeRequest = 'p',
  kRevision = 'r',
  kSegment = 's',
  kUploadQueue = 'u',  // in kQueues
  // It sorts after kSegment, so a partly installed snapshot has the segment of each request.
  kCopyRequest = 'w',
};
std::string make_tiering_prefix(ShardId shard, TieringRecordKind kind);

// A segment holds data that must leave the object store even if the rest of it is live.
struct PurgeRequest {
  uint64_t segment_id = 0;
  // The log time of the newest checkpoint that asked.
  ClusterTime time;
};

// The segments of one shard as of a checkpoint. They depend only on the log, so all replicas agree
// on them. None is held in memory. Calls block.
class SegmentCatalog {
 public:
  SegmentCatalog(ShardId shard, const KeyValueReader& store) : shard_(shard), store_(store) {}

  // The number of changes that have taken effect.
  StatusOr<uint64_t> read_revision() const;
  // Zero if `revision` is still to come, or was committed by a release without tags.
  StatusOr<uint64_t> read_revision_tag(uint64_t revision) const;
  // Returns true if the revision record is from shard format 2, and then rewrites it.
  StatusOr<bool> upgrade_revision_record(WriteBatch& batch) const;
  // An unknown segment has no blocks.
  StatusOr<ColdSegment> read_segment(uint64_t segment_id) const;
  StatusOr<std::vector<ColdSegment>> list_segments(uint64_t first_id, size_t limit) const;
  void put_segment(const ColdSegment& segment, WriteBatch& batch) const;
  Status write_changes(const TieringChanges& changes, WriteBatch& batch) const;

  StatusOr<std::optional<PurgeRequest>> find_purge_request(uint64_t first_id) const;
  // In one batch, call it after write_changes().
  Status write_purge_request(PurgeRequest request, WriteBatch& batch) const;

 private:
  std::string make_key(TieringRecordKind kind, uint64_t segment_id) const;
  // Zero if the record is absent.
  StatusOr<uint64_t> read_number(const std::string& key) const;

  ShardId shard_;
  const KeyValueReader& store_;
};

StatusOr<ColdSegment> decode_segment_record(std::string_view value);

}  // namespace subspace
