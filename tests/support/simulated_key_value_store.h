#pragma once

#include "storage/key_value_store.h"
#include "support/simulated_disk.h"
#include "support/simulated_event_loop.h"

namespace subspace {

// One process's access to the store of a disk. After `process` crashes, every modification fails.
// Cursors and snapshots are created in constant time.
class SimulatedKeyValueStore final : public KeyValueStore {
 public:
  SimulatedKeyValueStore(SimulatedDisk& disk, const SimulatedEventLoop& process)
      : disk_(disk), process_(process) {}

  StatusOr<std::optional<std::string>> get(Table table, std::string_view key) const override;
  std::unique_ptr<Cursor> create_cursor(Table table) const override;
  Status write(const WriteBatch& batch) override;
  Status flush() override;
  std::unique_ptr<KeyValueReader> create_snapshot() override;
  Status expire_detail(ClusterTime time) override;
  // Snapshots are copies in memory, and keep nothing on the disk.
  uint64_t get_write_position() const override { return 0; }
  bool has_snapshot_before(uint64_t /*write_position*/) const override { return false; }
  Status compact_range(Table table, std::string_view start_key, std::string_view end_key) override;
  uint64_t get_disk_bytes(Table table) const override;

 private:
  SimulatedDisk& disk_;
  const SimulatedEventLoop& process_;
};

}  // namespace subspace
