#pragma once

#include <memory>
#include <span>

#include "history/archive/record_cache.h"
#include "history/codec/chunk.h"
#include "history/heads/head_table.h"
#include "history/history_statistics.h"
#include "history/reads/range_collector.h"
#include "tiering/block_set.h"

namespace subspace {

// A query, with what the loop knew about its vessel when it was made.
struct StoredRead {
  VersionQuery query;
  ShardId shard;
  RecentVersions recent;
  std::shared_ptr<const RecordCache> cache;
  // Whether the range ends before a missing block, unless its first version is in that block.
  bool may_end_early = false;
};

// Completes a batch of queries from one snapshot of the store and one cursor. For each it reads
// only the chunks that overlap the query, however long the vessel's history is.
//
// Detail expires in sequence order, so a history is always keyframes followed by exact versions,
// and the error bound holds on both parts. Exact versions that no detail chunk holds are keyframes.
class VersionReader {
 public:
  // Ignores detail written at or before `detail_cutoff`.
  VersionReader(KeyValueStore& store, BlockSet& blocks, ClusterTime detail_cutoff)
      : store_(store), blocks_(blocks), detail_cutoff_(detail_cutoff) {}

  // Does not use the store for a read whose `recent` is complete. Completes `recent` of each
  // read that lacks no block of the object store.
  Status complete_reads(std::span<StoredRead> reads);

  const ReadCounters& get_counters() const { return counters_; }

 private:
  Status complete_read(StoredRead& read, ClusterTime detail_cutoff);
  StatusOr<uint64_t> read_removed_end_sequence(const StoredRead& read);
  StatusOr<bool> collect_keyframes(const StoredRead& read, const VesselRecord& record,
                                   uint64_t end_sequence, RangeCollector& collector);
  Status read_keyframes(ShardId shard, const VersionQuery& query,
                        const std::optional<OpenChunk>& cached_chunk, ChunkDecoder& decoder);
  StatusOr<std::optional<uint64_t>> collect_detail(const StoredRead& read, VersionPosition first,
                                                   RangeCollector& collector);
  StatusOr<VersionPosition> find_start_position(ShardId shard, const VersionQuery& query,
                                                const std::string& prefix);
  StatusOr<std::string> read_start_chunk(ShardId shard, const VersionQuery& query,
                                         const std::string& prefix, ChunkDecoder& decoder);

  KeyValueStore& store_;
  BlockSet& blocks_;
  ClusterTime detail_cutoff_;
  // Null until keyframes are needed.
  std::unique_ptr<KeyValueReader> snapshot_;
  std::unique_ptr<Cursor> cursor_;
  ReadCounters counters_{.job_count = 1};
};

}  // namespace subspace
