#pragma once

#include <memory>
#include <string>

#include "common/status.h"
#include "storage/key_value_store.h"

namespace subspace {

struct RocksDbOptions {
  // One budget for memtables and for cached data, index and filter blocks.
  size_t memory_bytes = size_t{128} << 20;
  // About 200 GB of history. Opening a file again reads its whole index.
  int max_open_files = 2048;
  int compaction_thread_count = 1;
  // Gains 15% once burns have moved to an object store, and otherwise too little to repay its CPU;
  // see journal/decisions/object-store.md.
  bool compresses_keyframes = false;
  // If set, a store that is too corrupt to open is renamed to `<directory>.damaged-<n>` and
  // replaced by an empty one. Set it only if peers hold other copies.
  bool replace_if_corrupt = false;
  // If set, an absent or empty directory counts as a corrupt store.
  bool must_exist = false;
  // If set, each thread that flushes calls it once.
  void (*prepare_flush_thread)() = nullptr;
};

// Creates the store if it does not exist. Fails if another process has it open, and with kDataLoss
// if a file is corrupt or missing, in which case no data is deleted. Cursors and snapshots may
// outlive the returned object.
StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::string& directory,
                                                            const RocksDbOptions& options = {});

}  // namespace subspace
