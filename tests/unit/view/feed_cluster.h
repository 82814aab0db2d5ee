#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "history/shard_history.h"
#include "scene/feed_server.h"
#include "support/fake_peer_network.h"
#include "support/fake_router.h"
#include "support/simulated_machine.h"
#include "view/view_service.h"

namespace subspace {

// One gateway and three data nodes, each with a real History and FeedServer. Scripted logs stand in
// for Raft: every shard has two replicas, which apply its entries with a random delay.
class FeedCluster : public LogTimeSource {
 public:
  static constexpr uint32_t kShardCount = 3;

  FeedCluster(uint64_t seed, const v1::Settings& base_settings);
  ~FeedCluster();

  ClusterTime get_log_time() const final { return log_time_; }
  FakePeerHub& get_peer_hub() { return peer_hub_; }
  VesselId allocate_vessel_id();
  // The write counts as acknowledged when this returns.
  void commit_version(Version version);
  // Commits `host` now, and `visitor` after `delay`; an intent covers the time between.
  void commit_pair(Version host, Version visitor, Duration delay);
  bool has_intent(VesselId vessel) const;
  // Null if the vessel has no version at `time`.
  VersionPtr find_version(VesselId vessel, UniverseTime time = kEndOfTime) const;

  void set_node_reachable(size_t index, bool is_reachable);
  // A stalled node stays connected, but applies no entries.
  void set_node_stalled(size_t index, bool is_stalled);
  void announce_lag(size_t index);
  void add_to_gateway_machine(size_t index);
  // The shard that the node leads then has no leader.
  void withdraw_leader(size_t index);
  void set_data_node_operation_cost(Duration cost);
  // For the next minute, each task of the class starts `delay` late on all data nodes.
  void delay_class(SchedulingClass scheduling_class, Duration delay);
  // Only the routes change. No feed opens on a replica that is not announced as serving.
  void announce_serving(size_t index, ShardId shard, bool is_serving);
  // A paused node applies entries, but handles no messages.
  void set_node_paused(size_t index, bool is_paused);
  // Its queries then wait for about a minute, as if it were loading its orbit index.
  void stall_queries(size_t index);
  void close_replicas(size_t index);
  // Moves the versions of all replicas from memory to the store.
  void start_checkpoints();
  void corrupt_stored_versions(size_t index);
  SceneStatistics get_scene_statistics(size_t index) const;

  const SolarSystem& system = SolarSystem::get_built_in();
  v1::Settings settings;
  Simulation simulation;
  // Every replica stays this far behind its log.
  Milliseconds apply_delay{};
  // None of its replicas applies entries.
  std::optional<ShardId> stalled_shard;
  // Every committed version with the time of its commit, for comparison by a full scan.
  std::map<VesselId, std::vector<std::pair<VersionPtr, Duration>>> histories;

 private:
  struct Entry {
    ClusterTime time;
    std::map<VesselId, ClusterTime> intents;
    VersionPtr version;
  };
  struct ScriptedReplica;
  struct DataNode;

  void run_tick();

  FakePeerHub peer_hub_{simulation};
  FakeRouterHub router_hub_;
  std::array<std::vector<Entry>, kShardCount> logs_;
  ClusterTime log_time_{1000};
  uint64_t vessel_count_ = 0;
  std::vector<std::unique_ptr<DataNode>> nodes_;
  SimulatedMachine gateway_machine_{simulation, "gateway"};
  ClusterClock gateway_clock_{gateway_machine_.get_loop()};
  FakePeerNetwork gateway_network_{peer_hub_, gateway_machine_.get_loop(), NodeId(9)};
  FakeRouter gateway_router_{router_hub_, gateway_machine_.get_loop(), NodeId(9)};

 public:
  SimulatedEventLoop& gateway_loop = gateway_machine_.get_loop();
  std::unique_ptr<ViewService> views;
};

}  // namespace subspace
