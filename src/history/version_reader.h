#pragma once

#include <memory>
#include <span>

#include "history/head_table.h"
#include "history/range_collector.h"

namespace subspace {

// Completes one query from a snapshot of the store. It reads the vessel's record and the chunks
// that overlap the query, however long the vessel's history is.
//
// Detail expires in sequence order, so a history is always keyframes followed by exact versions,
// and the error bound holds on both parts.
class VersionReader {
 public:
  VersionReader(const KeyValueReader& snapshot, ShardId shard, const VersionQuery& query,
                const RecentVersions& recent)
      : snapshot_(snapshot), shard_(shard), query_(query), recent_(recent), collector_(query) {}

  // Ignores detail written at or before `detail_cutoff`. Call it once.
  StatusOr<VersionRange> read_range(ClusterTime detail_cutoff);

 private:
  Status read_keyframes(uint64_t end_sequence);
  Status seek_first_chunk(Cursor& cursor, const std::string& prefix) const;
  Status read_detail(std::span<const DetailChunkEntry> entries);
  Status collect_chunk(std::string_view chunk, uint64_t end_sequence);

  const KeyValueReader& snapshot_;
  ShardId shard_;
  const VersionQuery& query_;
  const RecentVersions& recent_;
  RangeCollector collector_;
};

}  // namespace subspace
