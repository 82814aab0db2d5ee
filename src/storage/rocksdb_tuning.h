#pragma once

#include <memory>

#include <rocksdb/cache.h>
#include <rocksdb/options.h>

#include "storage/rocksdb_store.h"

namespace subspace {

// How RocksDB lays out and compacts each table. journal/measurements/store-cpu.md has the
// measurements.

rocksdb::DBOptions make_database_options(const RocksDbOptions& limits,
                                         const std::shared_ptr<rocksdb::Cache>& cache);

rocksdb::ColumnFamilyOptions make_table_options(Table table, const RocksDbOptions& limits,
                                                const std::shared_ptr<rocksdb::Cache>& cache);

}  // namespace subspace
