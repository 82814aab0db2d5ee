#include "aging/cluster_aging.h"

#include <algorithm>
#include <ctime>
#include <future>
#include <thread>

#include "aging/virtual_bot.h"
#include "cluster/topology_store.h"
#include "config/text_file.h"
#include "deployment/local_cluster.h"
#include "net/epoll_loop.h"
#include "storage/posix_file_system.h"
#include "storage/rocksdb_store.h"

namespace subspace::bench {
namespace {

namespace fs = std::filesystem;

// Six times a node's, which saves CPU and changes no keyframe.
constexpr Milliseconds kCheckpointInterval = 1min;

Status write_checkpoint(ShardHistory& shard, KeyValueStore& store) {
  Checkpoint checkpoint = shard.begin_checkpoint();
  WriteBatch batch;
  SUBSPACE_RETURN_IF_ERROR(checkpoint.encode(store, batch));
  // Detail would only be written to expire.
  std::erase_if(batch.operations, [](const WriteBatch::Operation& operation) {
    return operation.table == Table::kDetail;
  });
  SUBSPACE_RETURN_IF_ERROR(store.write(batch));
  checkpoint.on_written();
  return absl::OkStatus();
}

// Returns the cluster time of the last write.
StatusOr<ClusterTime> age_shard(const Plan& plan, ShardId id, ClusterTime end_time,
                                KeyValueStore& store, const fs::path& index_directory) {
  const SolarSystem& system = SolarSystem::get_built_in();
  HistoryOptions options = make_history_options(plan.scenario.settings);
  options.exact_retention = std::min(options.exact_retention, 0ms);
  // A node saves its orbit index, and so trims its journals, every few real minutes.
  options.tube_page_size = 256;
  SUBSPACE_ASSIGN_OR_RETURN(const auto index_files, open_posix_file_system(index_directory));
  // Each save of the index flushes this store, which would fill `store` with tiny files.
  SUBSPACE_ASSIGN_OR_RETURN(const auto unused_store, open_rocksdb_store(index_directory / "store"));
  EpollLoop loop;
  History history(loop, *unused_store, *index_files, system, options);
  SUBSPACE_ASSIGN_OR_RETURN(const auto shard, ShardHistory::load(system, options, id, store));
  shard->attach(history);

  uint64_t last_serial = 0;
  std::deque<VirtualBot> bots;
  for (const BotPlan& bot : plan.bots) {
    if (get_shard(get_slot(VirtualBot::get_player_id(plan, bot)), options.shard_count) != id)
      continue;
    bots.emplace_back(plan, bot, *shard, last_serial);
  }
  for (ClusterTime time; time < end_time && !bots.empty();) {
    time = std::min(time + kCheckpointInterval, end_time);
    shard->set_log_time(time);
    for (VirtualBot& bot : bots) bot.play_until(time);
    SUBSPACE_RETURN_IF_ERROR(write_checkpoint(*shard, store));
    loop.run_once(0s);
  }
  for (VirtualBot& bot : bots) {
    bot.remove_all_vessels();
    end_time = std::max(end_time, bot.get_time());
  }
  SUBSPACE_RETURN_IF_ERROR(write_checkpoint(*shard, store));
  return end_time;
}

// The store's threads are the only ones that still use the CPU.
void wait_for_compactions() {
  constexpr std::clock_t kMaxIdleCpuTime = CLOCKS_PER_SEC / 1000;
  std::clock_t start = 0;
  do {
    start = std::clock();
    std::this_thread::sleep_for(1s);
  } while (std::clock() - start > kMaxIdleCpuTime);
}

StatusOr<ClusterTime> age_store(const Plan& plan, ClusterTime end_time, const fs::path& directory) {
  const RocksDbOptions options{
      .memory_bytes = size_t{2} << 30,
      .compaction_thread_count = static_cast<int>(std::thread::hardware_concurrency() / 3 + 1)};
  SUBSPACE_ASSIGN_OR_RETURN(const auto store, open_rocksdb_store(directory / "store", options));
  const fs::path index_root = directory / "aging";
  std::vector<std::future<StatusOr<ClusterTime>>> results;
  for (uint32_t index = 0; index < plan.scenario.settings.shard_count(); ++index) {
    results.push_back(std::async(std::launch::async, age_shard, std::cref(plan), ShardId(index),
                                 end_time, std::ref(*store), index_root / std::to_string(index)));
  }
  for (auto& result : results) {
    SUBSPACE_ASSIGN_OR_RETURN(const ClusterTime last_write_time, result.get());
    end_time = std::max(end_time, last_write_time);
  }
  fs::remove_all(index_root);
  SUBSPACE_RETURN_IF_ERROR(store->flush());
  // A node's frequent flushes keep these free of old tombstones.
  for (const Table table : {Table::kHeads, Table::kQueues}) {
    SUBSPACE_RETURN_IF_ERROR(store->compact_range(table, "", "\xff"));
  }
  wait_for_compactions();
  return end_time;
}

Status set_start_time(const fs::path& directory, ClusterTime time) {
  SUBSPACE_ASSIGN_OR_RETURN(const auto files, open_posix_file_system(directory));
  SUBSPACE_ASSIGN_OR_RETURN(auto topology, read_stored_topology(*files));
  SUBSPACE_CHECK(topology.has_value());
  topology->set_start_time(time.value);
  fs::remove(directory / "topology.copy");
  return write_text_file(directory / "topology", encode_topology_file(*topology));
}

// Each of three nodes holds all replicas. Table files never change, so the nodes share them.
void replicate_data_directory(const fs::path& source, const fs::path& destination) {
  fs::remove_all(destination);
  fs::create_directory(destination);
  for (const fs::path& path : fs::recursive_directory_iterator(source)) {
    const fs::path copy = destination / path.lexically_relative(source);
    if (fs::is_directory(path)) {
      fs::create_directory(copy);
    } else if (path.extension() == ".sst") {
      fs::create_hard_link(path, copy);
    } else if (path.filename() != "node-id") {
      fs::copy_file(path, copy);
    }
  }
}

}  // namespace

Status create_aged_cluster(const Plan& plan, Milliseconds age, const fs::path& directory) try {
  if (fs::exists(directory)) return make_file_error("create", directory, EEXIST);
  SUBSPACE_ASSIGN_OR_RETURN(
      const auto cluster,
      LocalCluster::open({.directory = directory, .settings = plan.scenario.settings}));
  SUBSPACE_RETURN_IF_ERROR(cluster->start());
  cluster->stop();

  const auto& nodes = cluster->get_directory().get_manifest().nodes();
  const fs::path source = nodes[0].data_directory();
  SUBSPACE_ASSIGN_OR_RETURN(const ClusterTime end_time,
                            age_store(plan, ClusterTime() + age, source));
  SUBSPACE_RETURN_IF_ERROR(set_start_time(source, end_time + 1s));
  for (int index = 1; index < nodes.size(); ++index) {
    replicate_data_directory(source, nodes[index].data_directory());
  }
  return absl::OkStatus();
} catch (const fs::filesystem_error& error) {
  return absl::ErrnoToStatus(error.code().value(), error.what());
}

}  // namespace subspace::bench
