// Writes 30 hours of one shard's share of 60,000 players' traffic in virtual time, with all
// history pinned in real files, and reports the process's memory and the size of the files every
// 2 hours.

#include <malloc.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include <benchmark/benchmark.h>

#include "history/shard_history.h"
#include "history_traffic.h"
#include "index/saved_index.h"
#include "storage/posix_file_system.h"
#include "storage/rocksdb_store.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

constexpr size_t kPlayerCount = 625;
constexpr int kHourCount = 30;
// Keeps the number of live vessels level.
constexpr double kRemovalsPerHour = 12;
constexpr Milliseconds kCheckpointInterval = 10s;
// Smaller than one hour of history.
constexpr size_t kStoreMemoryBytes = size_t{8} << 20;
constexpr size_t kSampleCount = 1000;
constexpr size_t kReadsPerCheckpoint = 20;

double read_resident_anonymous_bytes() {
  double total_pages = 0;
  double resident_pages = 0;
  double file_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * getpagesize();
}

class PinnedHistory {
 public:
  explicit PinnedHistory(const std::filesystem::path& directory)
      : index_files_(open_posix_file_system(directory).value()),
        store_(
            open_rocksdb_store(directory / "store", {.memory_bytes = kStoreMemoryBytes}).value()) {
    shard_->attach(history_);
  }

  void run_for(Milliseconds duration) {
    for (const ClusterTime end = time_ + duration; time_ < end;) {
      time_ = time_ + HistoryTraffic::kTick;
      shard_->set_log_time(time_);
      for (HistoryWrite& write : traffic_.run_tick()) append_write(std::move(write));
      if ((time_ - ClusterTime()) % kCheckpointInterval == 0ms) {
        write_checkpoint();
        read_samples();
      }
      simulation_.run_for(HistoryTraffic::kTick);
    }
  }

  double measure_history_bytes() const {
    uint64_t bytes = measure_index_files(*index_files_);
    for (const Table table :
         {Table::kHeads, Table::kKeyframes, Table::kTubes, Table::kDefinitions}) {
      bytes += store_->get_disk_bytes(table);
    }
    return static_cast<double>(bytes);
  }

 private:
  void append_write(HistoryWrite write) {
    // Reservoir sampling keeps the samples spread over the whole history.
    if (++write_count_ <= kSampleCount) {
      samples_.push_back(write.version);
    } else if (simulation_.get_random().generate_bool(kSampleCount /
                                                      static_cast<double>(write_count_))) {
      simulation_.get_random().choose_element(samples_) = write.version;
    }
    if (!write.definition.empty()) {
      shard_->store_definition(write.version->attributes->decode().definition_hash(),
                               std::move(write.definition));
    }
    shard_->append(std::move(write.version));
  }

  void write_checkpoint() {
    Checkpoint checkpoint = shard_->begin_checkpoint();
    WriteBatch batch;
    SUBSPACE_CHECK(checkpoint.encode(*store_, batch).ok() && store_->write(batch).ok() &&
                   store_->flush().ok());
    checkpoint.on_written();
  }

  void read_samples() {
    SUBSPACE_CHECK(simulation_.run_until([&] { return history_.are_readers_current(); }));
    const auto check_result = [](const auto& result) { SUBSPACE_CHECK(result.ok()); };
    for (size_t count = 0; count < kReadsPerCheckpoint; ++count) {
      const Version& sample = *simulation_.get_random().choose_element(samples_);
      const TimeInterval interval{sample.stamp, sample.stamp + 30s};
      reader_.find_vessels({sample.motion, 30e3, interval}, {ShardId()}, check_result);
      reader_.read_versions({{sample.vessel, interval}}, check_result);
    }
  }

  const SolarSystem& system_ = SolarSystem::get_built_in();
  const HistoryOptions options_{.shard_count = 1};
  std::unique_ptr<FileSystem> index_files_;
  std::unique_ptr<KeyValueStore> store_;
  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node"};
  History history_{machine_.get_loop(), *store_, *index_files_, system_, options_};
  HistoryReader& reader_ = history_.add_reader(machine_.get_loop());
  std::unique_ptr<ShardHistory> shard_ =
      ShardHistory::load(system_, options_, ShardId(), *store_).value();
  HistoryTraffic traffic_{kPlayerCount, kRemovalsPerHour};
  ClusterTime time_;
  size_t write_count_ = 0;
  std::vector<VersionPtr> samples_;
};

void benchmark_memory_over_time(benchmark::State& state) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("history_memory_benchmark_{}", getpid());
  while (state.KeepRunning()) {
    PinnedHistory history(directory);
    for (int hour = 2; hour <= kHourCount; hour += 2) {
      history.run_for(2h);
      malloc_trim(0);  // a node's allocator returns free pages by itself
      const struct mallinfo2 heap = mallinfo2();
      state.counters[fmt::format("allocated/{:02}h", hour)] =
          static_cast<double>(heap.uordblks + heap.hblkhd);
      state.counters[fmt::format("resident/{:02}h", hour)] = read_resident_anonymous_bytes();
      state.counters[fmt::format("history/{:02}h", hour)] = history.measure_history_bytes();
    }
  }
  std::filesystem::remove_all(directory);
}
BENCHMARK(benchmark_memory_over_time)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace subspace
