#pragma once

#include <memory>
#include <span>

#include "history/chunk.h"
#include "history/head_table.h"
#include "history/record_cache.h"

namespace subspace {

// A query, with what the loop knew about its vessel when it was made.
struct StoredRead {
  VersionQuery query;
  ShardId shard;
  RecentVersions recent;
  std::shared_ptr<const RecordCache> cache;
};

// Completes a batch of queries from one snapshot of the store and one cursor. For each it reads
// only the chunks that overlap the query, however long the vessel's history is.
//
// Detail expires in sequence order, so a history is always keyframes followed by exact versions,
// and the error bound holds on both parts.
class VersionReader {
 public:
  // Ignores detail written at or before `detail_cutoff`.
  VersionReader(KeyValueStore& store, ClusterTime detail_cutoff)
      : store_(store), detail_cutoff_(detail_cutoff) {}

  // Does not use the store if `read.recent` is complete.
  StatusOr<VersionRange> read_range(StoredRead read);

 private:
  StatusOr<uint64_t> read_removed_end_sequence(const StoredRead& read) const;
  Status read_keyframes(const StoredRead& read, ChunkDecoder& decoder);
  Status read_detail(const StoredRead& read, std::span<const DetailChunkEntry> entries,
                     ChunkDecoder& decoder) const;
  Status seek_first_chunk(const StoredRead& read, const std::string& prefix);

  KeyValueStore& store_;
  ClusterTime detail_cutoff_;
  // Null until keyframes are needed.
  std::unique_ptr<KeyValueReader> snapshot_;
  std::unique_ptr<Cursor> cursor_;
};

}  // namespace subspace
