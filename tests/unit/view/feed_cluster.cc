#include "feed_cluster.h"

#include "common/slot.h"

namespace subspace {
namespace {

constexpr Milliseconds kTickInterval = 10ms;

size_t get_shard_index(VesselId vessel) {
  return get_shard(get_slot(vessel), FeedCluster::kShardCount).value;
}

}  // namespace

struct FeedCluster::ScriptedReplica final : ServingReplica {
  ScriptedReplica(ShardId shard_id, const std::vector<Entry>& entries)
      : shard(shard_id), log(entries) {}

  ClusterTime get_log_time() const { return log[applied_count - 1].time; }
  ClusterTime get_resolved_time() const override {
    ClusterTime time = get_log_time();
    for (const auto& intent : log[applied_count - 1].intents) time = std::min(time, intent.second);
    return time;
  }
  std::vector<VesselIntent> list_intents() const override {
    std::vector<VesselIntent> intents;
    for (const auto& [vessel, time] : log[applied_count - 1].intents)
      intents.push_back({vessel, time});
    return intents;
  }
  void pass_read_barrier(Callback<void(bool)> on_done) override {
    barriers.push_back(std::move(on_done));
  }

  void apply_entries(ClusterTime max_time) {
    while (applied_count < log.size() && log[applied_count].time <= max_time) {
      const Entry& entry = log[applied_count++];
      history->set_log_time(entry.time);
      const VersionPtr& version = entry.version;
      if (version && !version->is_event() && version->stamp == version->motion.epoch) {
        history->append_update({.vessel = version->vessel,
                                .motion = version->motion,
                                .attitude = version->attitude,
                                .payload = version->payload});
      } else if (version) {
        history->append(version);
      }
      history->finish_entry();
    }
    if (applied_count < log.size()) return;
    for (auto& on_done : std::exchange(barriers, {})) on_done(true);
  }

  ShardId shard;
  const std::vector<Entry>& log;
  size_t applied_count = 1;
  bool is_checkpointing = false;
  std::unique_ptr<ShardHistory> history;
  std::vector<Callback<void(bool)>> barriers;
};

struct FeedCluster::DataNode {
  DataNode(FeedCluster& cluster, NodeId node)
      : id(node),
        machine(cluster.simulation, "node" + std::to_string(node.value)),
        network(cluster.peer_hub_, machine.get_loop(), node),
        history(machine.get_loop(), machine.get_store(), machine.get_file_system(), cluster.system,
                make_history_options(cluster.settings)),
        server(network, history.add_reader(machine.get_loop()), kShardCount) {}

  NodeId id;
  SimulatedMachine machine;
  FakePeerNetwork network;
  History history;
  std::list<ScriptedReplica> replicas;
  FeedServer server;
  bool is_stalled = false;
};

FeedCluster::FeedCluster(uint64_t seed, const v1::Settings& base_settings)
    : settings(base_settings), simulation(seed) {
  settings.set_shard_count(kShardCount);
  for (std::vector<Entry>& log : logs_) log.push_back({log_time_});
  for (uint32_t index = 0; index < kShardCount; ++index) {
    DataNode& node = *nodes_.emplace_back(std::make_unique<DataNode>(*this, NodeId(index + 1)));
    for (const ShardId shard : {ShardId(index), ShardId((index + 1) % kShardCount)}) {
      ScriptedReplica& replica = node.replicas.emplace_back(shard, logs_[shard.value]);
      replica.history =
          *ShardHistory::load(system, node.history.get_options(), shard, node.machine.get_store());
      replica.history->attach(node.history);
      replica.history->set_log_time(log_time_);
      replica.history->start_serving(replica);
      router_hub_.announce_replica(node.id, shard, Term(1), shard.value == index, true);
    }
  }
  gateway_clock_.raise_to(log_time_);
  views = std::make_unique<ViewService>(gateway_loop, gateway_network_, gateway_router_,
                                        gateway_clock_, settings, system);
  simulation.schedule(kTickInterval, [this] { run_tick(); });
  simulation.run_for(2s);
}

FeedCluster::~FeedCluster() = default;

VesselId FeedCluster::allocate_vessel_id() {
  const uint64_t serial = ++vessel_count_;
  return make_vessel_id(Slot(serial % kShardCount * 22000), serial);
}

void FeedCluster::commit_version(Version version) {
  const auto shared = std::make_shared<const Version>(std::move(version));
  std::vector<Entry>& log = logs_[get_shard_index(shared->vessel)];
  log.push_back({log_time_, log.back().intents, shared});
  log.back().intents.erase(shared->vessel);
  histories[shared->vessel].emplace_back(shared, simulation.get_time());
}

void FeedCluster::commit_pair(Version host, Version visitor, Duration delay) {
  std::vector<Entry>& log = logs_[get_shard_index(visitor.vessel)];
  log.push_back({log_time_, log.back().intents});
  log.back().intents[visitor.vessel] = log_time_;
  host.pair_time = visitor.pair_time = host.cluster_time = visitor.cluster_time = log_time_;
  std::tie(host.partner, host.partner_sequence) = std::pair(visitor.vessel, visitor.sequence);
  std::tie(visitor.partner, visitor.partner_sequence) = std::pair(host.vessel, host.sequence);
  commit_version(std::move(host));
  simulation.schedule(delay, [this, visitor] { commit_version(visitor); });
}

bool FeedCluster::has_intent(VesselId vessel) const {
  return logs_[get_shard_index(vessel)].back().intents.contains(vessel);
}

VersionPtr FeedCluster::find_version(VesselId vessel, UniverseTime time) const {
  const auto& history = histories.at(vessel);
  const auto found = std::find_if(history.rbegin(), history.rend(),
                                  [&](const auto& entry) { return entry.first->stamp <= time; });
  return found == history.rend() ? nullptr : found->first;
}

void FeedCluster::set_node_reachable(size_t index, bool is_reachable) {
  peer_hub_.set_all_links_up(nodes_[index]->id, is_reachable);
  router_hub_.set_reachable(nodes_[index]->id, is_reachable);
}

void FeedCluster::set_node_stalled(size_t index, bool is_stalled) {
  nodes_[index]->is_stalled = is_stalled;
}

void FeedCluster::announce_lag(size_t index) {
  for (const ScriptedReplica& replica : nodes_[index]->replicas)
    router_hub_.announce_lag(nodes_[index]->id, replica.shard, true);
}

void FeedCluster::add_to_gateway_machine(size_t index) {
  gateway_router_.add_to_local_machine(nodes_[index]->id);
}

void FeedCluster::withdraw_leader(size_t index) {
  router_hub_.announce_replica(nodes_[index]->id, ShardId(index), Term(2), false, true);
}

void FeedCluster::set_data_node_operation_cost(Duration cost) {
  for (const auto& node : nodes_) node->machine.get_loop().set_operation_cost(cost);
}

void FeedCluster::delay_class(SchedulingClass scheduling_class, Duration delay) {
  for (const auto& node : nodes_)
    node->machine.get_loop().set_class_delay(scheduling_class, delay, simulation.get_time() + 1min);
}

void FeedCluster::announce_serving(size_t index, ShardId shard, bool is_serving) {
  router_hub_.announce_replica(nodes_[index]->id, shard, Term(1), shard.value == index, is_serving);
}

void FeedCluster::set_node_paused(size_t index, bool is_paused) {
  SimulatedMachine& machine = nodes_[index]->machine;
  is_paused ? machine.pause_process() : machine.resume_process();
}

void FeedCluster::stall_queries(size_t index) {
  SimulatedMachine& machine = nodes_[index]->machine;
  machine.set_disk_slow(true);
  for (int count = 0; count < 500; ++count)
    machine.get_loop().run_in_background(BackgroundQueue::kRead, [] {}, nullptr);
}

void FeedCluster::close_replicas(size_t index) {
  DataNode& node = *nodes_[index];
  node.is_stalled = true;
  for (const ScriptedReplica& replica : node.replicas) replica.history->stop_serving();
}

void FeedCluster::start_checkpoints() {
  for (const auto& node : nodes_) {
    for (ScriptedReplica& replica : node->replicas) {
      if (std::exchange(replica.is_checkpointing, true)) continue;
      Checkpoint checkpoint = replica.history->begin_checkpoint();
      node->machine.get_loop().run_in_background(
          BackgroundQueue::kStore,
          [&store = node->machine.get_store(), encode = std::move(checkpoint.encode)]() mutable {
            WriteBatch batch;
            SUBSPACE_CHECK(encode(store, batch).ok() && store.write(batch).ok());
          },
          [&replica, on_written = std::move(checkpoint.on_written)]() mutable {
            on_written();
            replica.is_checkpointing = false;
          });
    }
  }
}

void FeedCluster::corrupt_stored_versions(size_t index) {
  SimulatedMachine& machine = nodes_[index]->machine;
  for (const Table table : {Table::kKeyframes, Table::kDetail}) {
    std::vector<std::string> keys;
    const auto cursor = machine.get_store().create_cursor(table);
    for (cursor->seek_at_or_after({}); cursor->is_valid(); cursor->move_next())
      keys.emplace_back(cursor->get_key());
    for (const std::string& key : keys) machine.get_disk().corrupt_record(table, key);
  }
}

SceneStatistics FeedCluster::get_scene_statistics(size_t index) const {
  return nodes_[index]->server.get_statistics();
}

void FeedCluster::run_tick() {
  log_time_ = log_time_ + kTickInterval;
  for (std::vector<Entry>& log : logs_) log.push_back({log_time_, log.back().intents});
  for (const auto& node : nodes_) {
    for (ScriptedReplica& replica : node->replicas) {
      if (!node->is_stalled && replica.shard != stalled_shard &&
          simulation.get_random().generate_bool(0.8)) {
        replica.apply_entries(log_time_ - apply_delay);
      }
    }
  }
  simulation.schedule(kTickInterval, [this] { run_tick(); });
}

}  // namespace subspace
