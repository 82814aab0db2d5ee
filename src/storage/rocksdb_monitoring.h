#pragma once

#include <cstdint>

#include <rocksdb/options.h>

namespace subspace {

// Sends RocksDB's warnings to the process's log, and enables get_failed_read_count().
void add_monitoring(rocksdb::DBOptions& options);

// Rises with each table file or block that an iterator on this thread has failed to read. Before
// RocksDB 8.7, an iterator may drop such an error, and go on without the rest of that file's level.
uint64_t get_failed_read_count();

}  // namespace subspace
