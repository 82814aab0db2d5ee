// Writes one shard's share of 60,000 players' traffic to RocksDB in virtual time, with all history
// pinned, and reports bytes and CPU by kind, and the error and the cost of reads in the past.

#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <numeric>

#include <benchmark/benchmark.h>
#include <mimalloc.h>

#include "history/shard_history.h"
#include "history_traffic.h"
#include "index/past_index.h"
#include "orbit/elementary.h"
#include "storage/rocksdb_store.h"
#include "support/simulated_machine.h"

namespace subspace {
namespace {

constexpr size_t kPlayerCount = 625;
constexpr double kFullSizeFactor = 60000.0 / kPlayerCount;
constexpr Milliseconds kWarmUp = 15min;
constexpr Milliseconds kMeasuredTime = 1h;
constexpr Milliseconds kCheckpointInterval = 10s;
constexpr std::array<std::pair<Table, const char*>, 4> kPermanentTables = {
    {{Table::kHeads, "heads"},
     {Table::kKeyframes, "keyframes"},
     {Table::kTubes, "indexes"},
     {Table::kDefinitions, "definitions"}}};

double get_cpu_ns(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e9 + static_cast<double>(time.tv_nsec);
}

double measure_cpu_ns(const auto& function) {
  const double start = get_cpu_ns(CLOCK_THREAD_CPUTIME_ID);
  function();
  return get_cpu_ns(CLOCK_THREAD_CPUTIME_ID) - start;
}

double get_other_threads_cpu_ns() {
  return get_cpu_ns(CLOCK_PROCESS_CPUTIME_ID) - get_cpu_ns(CLOCK_THREAD_CPUTIME_ID);
}

class TrafficRun {
 public:
  TrafficRun(KeyValueStore& store, const HistoryOptions& options)
      : store_(store),
        history_(machine_.get_loop(), store, machine_.get_file_system(), system_, options),
        shard_(ShardHistory::load(system_, options, ShardId(), store).value()) {
    shard_->attach(history_);
  }

  void measure_writes(benchmark::UserCounters& counters) {
    run_for(kWarmUp);
    const std::map<std::string, double> initial_bytes = measure_permanent_bytes();
    const ArchiveCounters initial = history_.get_statistics().archived;
    cpu_ns_ = {{"rocksdb_threads", -get_other_threads_cpu_ns()}};
    definition_sizes_.clear();
    run_for(kMeasuredTime);
    cpu_ns_["rocksdb_threads"] += get_other_threads_cpu_ns();

    const ArchiveCounters total = history_.get_statistics().archived;
    const auto write_count = static_cast<double>(total.version_count - initial.version_count);
    counters["full_size_writes_per_s"] = write_count * kFullSizeFactor / to_seconds(kMeasuredTime);
    counters["keyframe_percent"] =
        100.0 * static_cast<double>(total.keyframe_count - initial.keyframe_count) / write_count;
    for (const auto& [step, ns] : cpu_ns_) counters["ns_per_write/" + step] = ns / write_count;
    for (const auto& [kind, bytes] : measure_permanent_bytes()) {
      const double growth = bytes - initial_bytes.at(kind);
      counters["bytes_per_write/" + kind] = growth / write_count;
      counters["full_size_bytes_per_h"] += growth * kFullSizeFactor * (1.0h / kMeasuredTime);
    }
    counters["full_size_raw_definition_bytes_per_h"] =
        std::reduce(definition_sizes_.begin(), definition_sizes_.end()) * kFullSizeFactor;
    counters["full_size_detail_bytes"] =
        static_cast<double>(store_.get_disk_bytes(Table::kDetail)) * kFullSizeFactor;
  }

  void measure_reads(benchmark::UserCounters& counters) {
    std::vector<VersionQuery> queries;
    for (const VersionPtr& sample : samples_) {
      queries.push_back({sample->vessel, {sample->stamp, sample->stamp}});
    }
    HistoryReader& reader = get_reader();
    std::vector<VersionRange> ranges;
    const double read_ns = measure_cpu_ns([&] {
      reader.read_versions(queries, [&](auto result) { ranges = std::move(result).value(); });
      simulation_.run_until([&] { return !ranges.empty(); });
    });
    const auto sample_count = static_cast<double>(samples_.size());
    counters["ns_per_read"] = read_ns / sample_count;
    const auto record_error = [&](const std::string& unit, double error) {
      counters["max_error_" + unit] = std::max<double>(counters["max_error_" + unit], error);
      counters["mean_error_" + unit] += error / sample_count;
    };
    for (size_t index = 0; index < samples_.size(); ++index) {
      const Version& sample = *samples_[index];
      const Version& retained = *ranges.at(index).versions.at(0);
      if (retained.sequence > sample.sequence) continue;  // superseded at the same stamp
      const StateVector exact = propagate(system_, sample.motion, sample.stamp);
      const StateVector actual = propagate(system_, retained.motion, sample.stamp);
      record_error("m", norm(actual.position - exact.position));
      record_error("m_s", norm(actual.velocity - exact.velocity));
    }
  }

  // Among one full-size hour of closed tubes: this shard's, rotated about the pole and shifted in
  // time.
  void measure_index_queries(benchmark::UserCounters& counters) {
    std::vector<IndexEntry> entries;
    for (IndexEntry entry : read_all_closed_tubes()) {
      Motion& motion = entry.tube.reference;
      for (int copy = 0; copy < kFullSizeFactor; ++copy) {
        const auto rotation = make_rotation(simulation_.get_random().generate_fraction());
        const auto [position, velocity] = propagate(system_, motion, motion.epoch);
        motion =
            make_motion(motion.body, motion.epoch + kDay,
                        {rotate_about_z(position, rotation), rotate_about_z(velocity, rotation)});
        entry.tube.interval = {entry.tube.interval.start + kDay, entry.tube.interval.end + kDay};
        entries.push_back(entry);
      }
    }
    for (const bool is_packed : {false, true}) {
      PastIndex index(index_machine_.get_loop(), system_, index_machine_.get_file_system(), {});
      index.append_entries(entries);
      if (is_packed) index.save({});
      simulation_.run_until([&] { return index.is_idle(); });
      const double query_ns = measure_cpu_ns([&] {
        for (const VersionPtr& sample : samples_) {
          const Tube scene{sample->motion, 30e3, {sample->stamp, sample->stamp + 30s}};
          benchmark::DoNotOptimize(index.get_snapshot().find_matches(scene));
        }
      });
      counters[is_packed ? "ns_per_query/packed" : "ns_per_query/unpacked"] =
          query_ns / static_cast<double>(samples_.size());
    }
  }

 private:
  void run_for(Milliseconds duration) {
    for (const ClusterTime end = time_ + duration; time_ < end;) {
      time_ = time_ + HistoryTraffic::kTick;
      shard_->set_log_time(time_);
      append_writes(traffic_.run_tick());
      if ((time_ - ClusterTime()) % kCheckpointInterval == 0ms) write_checkpoint();
      simulation_.run_for(HistoryTraffic::kTick);
    }
  }

  void append_writes(std::vector<HistoryWrite> writes) {
    for (HistoryWrite& write : writes) {
      if (simulation_.get_random().generate_bool(0.005)) samples_.push_back(write.version);
      if (write.definition.empty()) continue;
      definition_sizes_.push_back(static_cast<double>(write.definition.size()));
      shard_->store_definition(write.version->attributes->decode().definition_hash(),
                               std::move(write.definition));
    }
    cpu_ns_["loop_append"] += measure_cpu_ns([&] {
      for (HistoryWrite& write : writes) shard_->append(std::move(write.version));
    });
    // A query indexes every vessel written since the last one.
    cpu_ns_["reader_indexing"] += measure_cpu_ns([&] {
      const Tube scene{system_.get_body(kEarth).orbit, 1, {UniverseTime(0), UniverseTime(1)}};
      get_reader().find_vessels(scene, {ShardId()}, [](const auto& /*contacts*/) {});
    });
  }

  HistoryReader& get_reader() {
    SUBSPACE_CHECK(simulation_.run_until([&] { return history_.are_readers_current(); }));
    return reader_;
  }

  void write_checkpoint() {
    Checkpoint checkpoint;
    WriteBatch batch;
    cpu_ns_["loop_checkpoint"] += measure_cpu_ns([&] { checkpoint = shard_->begin_checkpoint(); });
    cpu_ns_["encode"] += measure_cpu_ns(
        [&] { SUBSPACE_CHECK(std::exchange(checkpoint.encode, {})(store_, batch).ok()); });
    cpu_ns_["store_write"] +=
        measure_cpu_ns([&] { SUBSPACE_CHECK(store_.write(batch).ok() && store_.flush().ok()); });
    cpu_ns_["loop_checkpoint"] += measure_cpu_ns([&] { checkpoint.on_written(); });
  }

  // Compacts first, because overwritten values are a bounded share and not growth.
  std::map<std::string, double> measure_permanent_bytes() {
    std::map<std::string, double> bytes;
    for (const auto& [table, name] : kPermanentTables) {
      SUBSPACE_CHECK(store_.compact_range(table, "", "\xff").ok());
      bytes[name] = static_cast<double>(store_.get_disk_bytes(table));
    }
    bytes["orbit_index"] = measure_index_bytes();
    return bytes;
  }

  std::vector<IndexEntry> read_all_closed_tubes() const {
    return read_closed_tubes(store_, ShardId(), {}, SIZE_MAX).value().entries;
  }

  // Of one file with all closed tubes; the running index keeps the newest ones in memory.
  double measure_index_bytes() {
    FileSystem& files = index_machine_.get_file_system();
    PastIndex index(index_machine_.get_loop(), system_, files, {});
    index.append_entries(read_all_closed_tubes());
    index.save({});
    simulation_.run_until([&] { return index.is_idle(); });
    return static_cast<double>(measure_index_files(files));
  }

  const SolarSystem& system_ = SolarSystem::get_built_in();
  KeyValueStore& store_;
  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node"};
  SimulatedMachine index_machine_{simulation_, "index"};
  History history_;
  HistoryReader& reader_ = history_.add_reader(machine_.get_loop());
  std::unique_ptr<ShardHistory> shard_;
  HistoryTraffic traffic_{kPlayerCount};
  ClusterTime time_;
  std::vector<VersionPtr> samples_;
  std::vector<double> definition_sizes_;
  std::map<std::string, double> cpu_ns_;
};

void benchmark_pinned_history(benchmark::State& state) {
  const std::filesystem::path directory =
      std::filesystem::temp_directory_path() / fmt::format("history_benchmark_{}", getpid());
  while (state.KeepRunning()) {
    const std::unique_ptr<KeyValueStore> store = open_rocksdb_store(directory).value();
    TrafficRun run(*store, {.shard_count = 1, .exact_retention = Milliseconds(state.range(0))});
    run.measure_writes(state.counters);
    run.measure_reads(state.counters);
    run.measure_index_queries(state.counters);
  }
  std::filesystem::remove_all(directory);
}
BENCHMARK(benchmark_pinned_history)
    ->ArgName("exact_retention_ms")
    ->Arg(600000)
    ->Arg(-1)
    ->Iterations(1)
    ->Unit(benchmark::kSecond);

double get_allocated_bytes() {
  size_t bytes = 0;
  const auto add_area = [](const mi_heap_t*, const mi_heap_area_t* area, void*, size_t, void* sum) {
    *static_cast<size_t*>(sum) += area->committed;
    return true;
  };
  mi_collect(/*force=*/true);
  mi_heap_visit_blocks(mi_heap_get_default(), /*visit_all_blocks=*/false, add_area, &bytes);
  return static_cast<double>(bytes);
}

// Loads one shard's share of 2,000,000 idle vessels, orbit index included.
void benchmark_load_heads(benchmark::State& state) {
  constexpr size_t kVesselCount = 20832;
  const SolarSystem& system = SolarSystem::get_built_in();
  const HistoryOptions options{.shard_count = 1};
  Simulation simulation;
  SimulatedMachine machine(simulation, "node");
  KeyValueStore& store = machine.get_store();
  History history(machine.get_loop(), store, machine.get_file_system(), system, options);
  const auto writer = ShardHistory::load(system, options, ShardId(), store).value();
  writer->attach(history);
  std::vector<VesselId> vessels;
  for (const HistoryWrite& write : HistoryTraffic(kVesselCount / 4).run_tick()) {
    if (write.version->sequence == 1) vessels.push_back(write.version->vessel);
    writer->append(write.version);
  }
  WriteBatch batch;
  SUBSPACE_CHECK(writer->begin_checkpoint().encode(store, batch).ok() && store.write(batch).ok());

  while (state.KeepRunning()) {
    const double initial_bytes = get_allocated_bytes();
    std::unique_ptr<ShardHistory> shard;
    const double load_ns = measure_cpu_ns(
        [&] { shard = ShardHistory::load(system, options, ShardId(), store).value(); });
    const double find_ns = measure_cpu_ns([&] {
      for (const VesselId vessel : vessels) benchmark::DoNotOptimize(shard->find_head(vessel));
    });
    state.counters["bytes_per_vessel"] = (get_allocated_bytes() - initial_bytes) / kVesselCount;
    state.counters["load_ns_per_vessel"] = load_ns / kVesselCount;
    state.counters["ns_per_find_head"] = find_ns / kVesselCount;
  }
}
BENCHMARK(benchmark_load_heads)->Iterations(1)->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace subspace
