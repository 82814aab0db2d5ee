#include "storage/rocksdb_monitoring.h"

#include <array>
#include <cstdio>

#include <rocksdb/env.h>
#include <rocksdb/statistics.h>

#include "common/log.h"

namespace subspace {
namespace {

thread_local uint64_t failed_read_count = 0;

// RocksDB's own logger writes to the store's disk, and fails an assertion once that is full.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::WARN_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    log_warning("key-value store: {}", text.data());
  }
};

// A block that is not in the cache is added to it unless its read or its checksum fails.
class FailedReadCounter final : public rocksdb::Statistics {
 public:
  FailedReadCounter() { set_stats_level(rocksdb::kExceptHistogramOrTimers); }

  void recordTick(uint32_t ticker, uint64_t count) override {
    if (ticker == rocksdb::BLOCK_CACHE_DATA_MISS || ticker == rocksdb::BLOCK_CACHE_INDEX_MISS ||
        ticker == rocksdb::NO_FILE_ERRORS) {
      failed_read_count += count;
    } else if (ticker == rocksdb::BLOCK_CACHE_DATA_ADD ||
               ticker == rocksdb::BLOCK_CACHE_INDEX_ADD) {
      failed_read_count -= count;
    }
  }

  uint64_t getTickerCount(uint32_t /*ticker*/) const override { return 0; }
  uint64_t getAndResetTickerCount(uint32_t /*ticker*/) override { return 0; }
  void setTickerCount(uint32_t /*ticker*/, uint64_t /*count*/) override {}
  bool HistEnabledForType(uint32_t /*type*/) const override { return false; }
  void histogramData(uint32_t /*type*/, rocksdb::HistogramData* /*data*/) const override {}
  void recordInHistogram(uint32_t /*type*/, uint64_t /*time*/) override {}
};

}  // namespace

void add_monitoring(rocksdb::DBOptions& options) {
  options.info_log = std::make_shared<ForwardingLogger>();
  options.statistics = std::make_shared<FailedReadCounter>();
}

uint64_t get_failed_read_count() { return failed_read_count; }

}  // namespace subspace
