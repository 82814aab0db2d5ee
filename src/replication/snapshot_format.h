#pragma once

#include <memory>
#include <string>

#include "replication/replica_record.h"
#include "storage/checked_block.h"

// A snapshot is a sequence of checked blocks, on the wire and in the receiver's staging file:
// its metadata, any number of blocks of records, and an empty block.

namespace subspace {

void append_snapshot_record(std::string& payload, Table table, std::string_view key,
                            std::string_view value);

// Returns the payload of the next block, or kDataLoss.
StatusOr<std::string_view> decode_snapshot_block(ByteReader& reader);
StatusOr<SnapshotMetadata> decode_snapshot_header(std::string_view payload);
StatusOr<WriteBatch> decode_snapshot_records(ShardId shard, std::string_view payload);

// Produces the snapshot of a shard's last written checkpoint. Blocks.
class SnapshotReader {
 public:
  // Without `view`, the first read takes one of `store`.
  SnapshotReader(KeyValueStore& store, ShardId shard, std::unique_ptr<KeyValueReader> view = {})
      : store_(store), shard_(shard), view_(std::move(view)) {}

  // The block exceeds `max_bytes` by at most one record.
  StatusOr<std::string> read_block(size_t max_bytes);
  // True once the final block has been read.
  bool is_finished() const { return is_finished_; }

 private:
  Status read_header(std::string& payload);
  Status read_records(std::string& payload, size_t max_bytes);

  KeyValueStore& store_;
  const ShardId shard_;
  std::unique_ptr<KeyValueReader> view_;
  size_t table_index_ = static_cast<size_t>(Table::kReplica) + 1;
  std::unique_ptr<Cursor> cursor_;
  bool has_read_header_ = false;
  bool is_finished_ = false;
};

}  // namespace subspace
