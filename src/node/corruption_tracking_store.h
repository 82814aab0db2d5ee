#pragma once

#include <memory>
#include <set>

#include "storage/key_value_store.h"

namespace subspace {

// Forwards to another store and notes the shards whose reads fail a checksum, so that every reader
// leads to a rebuild of the damaged replica without knowing about replication.
class CorruptionTrackingStore final : public KeyValueStore {
 public:
  class Tracker;

  explicit CorruptionTrackingStore(KeyValueStore& store);

  // Those noted since the previous call.
  std::set<ShardId> take_corrupt_shards();

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override;
  std::unique_ptr<Cursor> create_cursor(Table table) const override;
  std::unique_ptr<KeyValueReader> create_snapshot() override;

  Status write(const WriteBatch& batch) override { return store_.write(batch); }
  Status flush() override { return store_.flush(); }
  Status expire_detail(ClusterTime time) override { return store_.expire_detail(time); }
  uint64_t get_write_position() const override { return store_.get_write_position(); }
  bool has_snapshot_before(uint64_t write_position) const override {
    return store_.has_snapshot_before(write_position);
  }
  Status compact_range(Table table, std::string_view start_key, std::string_view end_key) override {
    return store_.compact_range(table, start_key, end_key);
  }
  uint64_t get_disk_bytes(Table table) const override { return store_.get_disk_bytes(table); }

 private:
  KeyValueStore& store_;
  std::shared_ptr<Tracker> tracker_;
};

}  // namespace subspace
