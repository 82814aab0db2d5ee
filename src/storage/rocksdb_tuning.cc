#include "storage/rocksdb_tuning.h"

#include <random>
#include <utility>

#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>
#include <rocksdb/write_buffer_manager.h>

#include "storage/posix_file_system.h"

namespace subspace {
namespace {

class FlushThreadPreparer final : public rocksdb::EventListener {
 public:
  explicit FlushThreadPreparer(void (*prepare_thread)()) : prepare_thread_(prepare_thread) {}

  void OnFlushBegin(rocksdb::DB* /*db*/, const rocksdb::FlushJobInfo& /*job*/) override {
    thread_local bool is_prepared = false;
    if (!std::exchange(is_prepared, true)) prepare_thread_();
  }

 private:
  void (*prepare_thread_)();
};

// Each checkpoint cycle adds one file to each table. With equal triggers, all tables of all nodes
// would be compacted within the same cycle.
int draw_compaction_trigger() {
  std::random_device random;
  return std::uniform_int_distribution(8, 12)(random);
}

// For a table in which few keys are overwritten in every cycle. The newest files are merged with
// each other, and with the rest only once they have become three times as large. With 60,000
// players, the uncompressed heads of one compaction trigger are about as large as all the rest.
void tune_for_overwrites(rocksdb::ColumnFamilyOptions& options) {
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compaction_options_universal.max_size_amplification_percent = 300;
  options.target_file_size_base = 64 << 20;
}

// For a table that grows for ever by small files that span all shards. A compaction of level 0
// rewrites the whole next level, which therefore has at most `base_level_bytes`.
void tune_for_insertions(rocksdb::ColumnFamilyOptions& options, uint64_t base_level_bytes) {
  options.level_compaction_dynamic_level_bytes = true;
  options.max_bytes_for_level_base = base_level_bytes;
  options.max_bytes_for_level_multiplier = 6;
  options.num_levels = 9;
  options.target_file_size_base = base_level_bytes / 2;
  options.target_file_size_multiplier = 2;
}

rocksdb::BlockBasedTableOptions make_block_options(Table table,
                                                   const std::shared_ptr<rocksdb::Cache>& cache) {
  rocksdb::BlockBasedTableOptions blocks;
  blocks.block_cache = cache;
  blocks.block_size = table == Table::kDetail ? 4 << 10 : 8 << 10;
  // Most chunks, of 8 KiB, then take one read.
  if (table == Table::kKeyframes) blocks.block_size = 32 << 10;
  blocks.cache_index_and_filter_blocks = true;
  // A lookup of detail probes the filter of every file.
  blocks.pin_l0_filter_and_index_blocks_in_cache = true;
  blocks.checksum = rocksdb::kXXH3;
  // kState is only scanned, and kKeyframes only searched by vessel.
  if (table != Table::kState) blocks.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  blocks.whole_key_filtering = table != Table::kKeyframes;
  // The indexes of these tables outgrow the cache. A miss then reads 4 KiB, not a file's whole
  // index.
  if (table == Table::kKeyframes || table == Table::kDefinitions || table == Table::kTubes ||
      table == Table::kChat) {
    blocks.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
    blocks.partition_filters = true;
  }
  return blocks;
}

}  // namespace

rocksdb::DBOptions make_database_options(const RocksDbOptions& limits,
                                         const std::shared_ptr<rocksdb::Cache>& cache) {
  rocksdb::DBOptions options;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  // Without RocksDB's log, this is what keeps a batch atomic across tables after a crash.
  options.atomic_flush = true;
  options.avoid_flush_during_shutdown = true;
  options.write_buffer_manager =
      std::make_shared<rocksdb::WriteBufferManager>(limits.memory_bytes / 2, cache);
  options.max_open_files = limits.max_open_files;
  options.max_background_flushes = 1;
  options.max_background_compactions = limits.compaction_thread_count;
  options.max_file_opening_threads = 1;
  options.env->LowerThreadPoolCPUPriority(rocksdb::Env::LOW);
  if (limits.prepare_flush_thread != nullptr)
    options.listeners.push_back(std::make_shared<FlushThreadPreparer>(limits.prepare_flush_thread));
  options.bytes_per_sync = kWritebackBytes;
  options.strict_bytes_per_sync = true;
  // Each change replaces the MANIFEST. An append would rewrite the block that records the last
  // flush, whose log segments have been released.
  options.max_manifest_file_size = 1;
  options.allow_fallocate = false;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::ColumnFamilyOptions make_table_options(Table table, const RocksDbOptions& limits,
                                                const std::shared_ptr<rocksdb::Cache>& cache) {
  rocksdb::ColumnFamilyOptions options;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(make_block_options(table, cache)));
  options.write_buffer_size = limits.memory_bytes / 2;
  // A cycle's flush may follow one that the memory budget has started, and must not stop writes.
  options.max_write_buffer_number = 4;
  options.arena_block_size = 256 << 10;
  // Only the last level lives long enough to repay compression.
  options.compression = rocksdb::kNoCompression;
  options.level0_file_num_compaction_trigger = draw_compaction_trigger();
  options.level0_slowdown_writes_trigger = 64;
  options.level0_stop_writes_trigger = 128;
  switch (table) {
    case Table::kDetail:
      options.disable_auto_compactions = true;
      break;
    case Table::kReplica:
    case Table::kState:
    // In a leveled table, scans would skip the tombstones of a share of all history.
    case Table::kQueues:
      tune_for_overwrites(options);
      break;
    case Table::kHeads:
      tune_for_overwrites(options);
      options.bottommost_compression = rocksdb::kLZ4Compression;
      break;
    case Table::kTubes:
    case Table::kChat:
    case Table::kEventStream:
      // A compaction costs by the record, and these are small.
      tune_for_insertions(options, 2 << 20);
      options.bottommost_compression = rocksdb::kZSTD;
      break;
    case Table::kKeyframes:
      options.prefix_extractor.reset(rocksdb::NewFixedPrefixTransform(kVesselPrefixBytes));
      if (limits.compresses_keyframes) options.bottommost_compression = rocksdb::kZSTD;
      [[fallthrough]];
    case Table::kDefinitions:
      tune_for_insertions(options, 8 << 20);
      break;
  }
  // Most lookups in these tables name existing keys, so the last level needs no Bloom filter.
  options.optimize_filters_for_hits = table == Table::kDefinitions || table == Table::kTubes;
  return options;
}

}  // namespace subspace
