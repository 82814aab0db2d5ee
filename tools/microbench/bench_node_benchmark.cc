// The shards of one scene loop under the updates and scenes of scenarios/steady.toml, in simulated
// time. It has no replication and no sockets. Run it from the repository root.

#include <ctime>
#include <deque>
#include <numeric>
#include <set>

#include <benchmark/benchmark.h>

#include "bench/vessels.h"
#include "feed/flow_control.h"
#include "feed/lag_bounds.h"
#include "scene/feed_server.h"
#include "shard/records/payload_patch.h"
#include "shard/shard.h"
#include "storage/rocksdb_store.h"
#include "subspace/internal/feed.pb.h"
#include "support/simulated_machine.h"
#include "support/temporary_directory.h"

namespace subspace::bench {
namespace {

// A third of the gateways have a feed from this node.
constexpr uint32_t kGatewaysPerFeed = 3;
constexpr NodeId kLocalNode{1'000'000};
constexpr Milliseconds kRoundInterval = 4ms;
constexpr int64_t kRoundsPerSecond = 1s / kRoundInterval;
constexpr int64_t kCheckpointIntervalS = 20;
// At a scale of 1. Most are for a player who lands, and warps again at once.
constexpr double kScenesPerSecond = 540;
constexpr double kBriefSceneShare = 0.6;
// As a gateway requests them.
constexpr uint32_t kMemberLimit = 512;
constexpr uint32_t kExtraMemberCount = 10;
constexpr size_t kVesselsPerImport = 500;

struct Layout {
  uint32_t scale = 1;
  uint32_t shard_count = 24;
  uint32_t replica_count = 24;
  uint32_t feed_count = 4;
  uint32_t window_bytes = kMaxFeedWindowBytes;
  uint32_t gateways_per_site = 1;
  // Whether it has the vessels that nobody flies.
  bool has_import = false;
};

Plan make_scaled_plan(double scale) {
  Scenario scenario = read_scenario("scenarios/steady.toml").value();
  scale_scenario(scale, scenario);
  return make_plan(std::move(scenario), 1);
}

struct Replica final : ServingReplica {
  ClusterTime get_resolved_time() const override { return shard->get_context().now; }
  std::vector<VesselIntent> list_intents() const override { return {}; }
  void pass_read_barrier(Callback<void(bool)> on_done) override { on_done(true); }

  std::unique_ptr<Shard> shard;
  std::vector<std::string> commands;
};

// Gateways that discard their input and return its credit.
struct Gateways final : PeerNetwork {
  Gateways(size_t feed_count, uint32_t window) : window_bytes(window), messages(feed_count) {}

  Endpoint get_local_endpoint() const override { return kLocalNode; }
  void set_handler(Service, PeerHandler* handler) override { server = handler; }
  void send(Endpoint peer, Service service, const google::protobuf::MessageLite& message) override {
    SUBSPACE_CHECK(message.SerializeToString(&encoded_message));
    send_bytes(peer, service, encoded_message);
  }
  void send_bytes(Endpoint peer, Service, std::string_view) override {
    internal::FeedCredit& credit = *get_request(peer.node.value).mutable_credit();
    ++message_count;
    credit.set_applied_update_count(credit.applied_update_count() + 1);
  }
  bool is_link_up(NodeId) const override { return true; }
  size_t get_queued_bytes(Endpoint) const override { return 0; }

  internal::FeedRequest& get_request(size_t gateway) { return *messages[gateway].mutable_feed(); }
  void send_requests() {
    for (uint32_t gateway = 0; gateway < messages.size(); ++gateway) {
      get_request(gateway).mutable_credit()->set_window_bytes(window_bytes);
      const std::string encoded = std::exchange(messages[gateway], {}).SerializeAsString();
      SUBSPACE_CHECK(server->on_message(NodeId(gateway), encoded));
    }
  }

  const uint32_t window_bytes;
  PeerHandler* server = nullptr;
  std::vector<internal::FeedServerMessage> messages;
  std::string encoded_message;
  uint64_t message_count = 0;
};

struct Pilot {
  Flight flight;
  SubspaceId subspace;
  Activity activity;
  UpdateCommand command;
};

struct Scene {
  const BotPlan* bot;
  uint64_t id = 0;
};

class DataNode {
 public:
  explicit DataNode(const Layout& layout)
      : layout_(layout),
        rounds_per_checkpoint_(kCheckpointIntervalS * kRoundsPerSecond / layout.replica_count),
        gateways_(layout.feed_count, layout.window_bytes) {
    settings_.set_shard_count(layout.shard_count);
    history_.emplace(machine_.get_loop(), *store_, machine_.get_file_system(),
                     SolarSystem::get_built_in(), make_history_options(settings_));
    server_.emplace(gateways_, history_->add_reader(machine_.get_loop()), layout.shard_count);
    for (uint32_t index = 0; index < layout.replica_count; ++index) add_replica(ShardId(index));
    if (layout.has_import) import_vessels();
    for (uint32_t gateway = 0; gateway < layout.feed_count; ++gateway) {
      internal::FeedRequest& request = gateways_.get_request(gateway);
      for (uint32_t shard = 0; shard < layout.replica_count; ++shard)
        request.add_opened_shards(shard);
      request.set_ends_reopening(true);
    }
    std::set<std::tuple<uint32_t, SubspaceId, uint32_t>> viewpoints;
    for (const BotPlan& bot : plan_.bots) {
      add_player(bot);
      if (get_gateway(bot) >= layout.feed_count) continue;
      if (random_.draw_bernoulli(get_warping_share(bot))) {
        warping_scenes_.push_back({&bot});
      } else if (viewpoints.emplace(bot.site_index, bot.subspace, get_gateway(bot)).second) {
        reopen_scene(scenes_.emplace_back(&bot), 125s);
      }
    }
    SUBSPACE_CHECK(simulation_.run_until([&] { return history_->are_readers_current(); }));
  }

  void run_round() {
    now_ = now_ + kRoundInterval;
    ++round_;
    for (Pilot* pilot : std::exchange(due_pilots_[round_ % due_pilots_.size()], {}))
      send_update(*pilot);
    measure_cpu("apply", [&] {
      for (Replica& replica : replicas_) apply_commands(replica);
    });
    if (round_ % (lag::kFeedRequestInterval / kRoundInterval) == 0) {
      change_scenes();
      measure_cpu("feeds", [&] { gateways_.send_requests(); });
    }
    measure_cpu("feeds", [&] { simulation_.run_for(kRoundInterval); });
    if (round_ % rounds_per_checkpoint_ == 0)
      write_checkpoint(round_ / rounds_per_checkpoint_ % layout_.replica_count);
  }

  SceneStatistics get_statistics() const { return server_->get_statistics(); }
  uint64_t take_message_count() { return std::exchange(gateways_.message_count, 0); }
  std::map<std::string, double> take_cpu_seconds() { return std::exchange(cpu_seconds_, {}); }

 private:
  uint32_t get_gateway(const BotPlan& bot) const {
    return (bot.site_index + bot.index % layout_.gateways_per_site) %
           (kGatewaysPerFeed * layout_.feed_count);
  }
  size_t get_replica_index(PlayerId player) const {
    return get_shard(get_slot(player), layout_.shard_count).value;
  }
  double get_warping_share(const BotPlan& bot) const {
    const auto& shares = plan_.scenario.cohorts[bot.cohort_index].activity;
    return shares[Activity::kWarping] / std::reduce(shares.values.begin(), shares.values.end());
  }

  void measure_cpu(const std::string& name, const auto& work,
                   clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
    const auto read_clock = [clock] {
      timespec time{};
      clock_gettime(clock, &time);
      return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
    };
    const double start_s = read_clock();
    work();
    cpu_seconds_[name] += read_clock() - start_s;
  }

  void add_replica(ShardId id) {
    Replica& replica = replicas_.emplace_back();
    replica.shard =
        Shard::load(id, settings_, history_->get_solar_system(), history_->get_options(), *store_)
            .value();
    replica.shard->start(*history_, now_);
    replica.shard->get_history().start_serving(replica);
  }

  void apply_commands(Replica& replica) {
    const std::vector<std::string_view> commands(replica.commands.begin(), replica.commands.end());
    SUBSPACE_CHECK(replica.shard->apply_entry(now_, commands).ok());
    replica.shard->get_history().finish_entry();
    replica.commands.clear();
  }

  void import_vessels() {
    OperatorCommand command{.client_id = 1};
    v1::CreateVessels& batch = *command.request.mutable_create_vessels();
    const auto apply_batch = [&] {
      now_ = now_ + kRoundInterval;
      Replica& replica = replicas_[++command.request_id % replicas_.size()];
      replica.commands = {encode_command({}, command)};
      apply_commands(replica);
      batch.Clear();
      simulation_.run_for(kRoundInterval);
    };
    const ImportPart part{0, layout_.shard_count / layout_.replica_count};
    generate_vessels(plan_, part, [&](v1::ImportedVessel imported) {
      // add_player() launches the bots' ships, which alone have a stamp.
      if (imported.stamp() != 0) return;
      imported.mutable_vessel()->clear_definition();
      *batch.add_vessels() = std::move(imported);
      if (std::cmp_equal(batch.vessels_size(), kVesselsPerImport)) apply_batch();
    });
    apply_batch();
    // A head is packed once it has been idle for a whole checkpoint interval.
    for (size_t count = 0; count < 2 * replicas_.size(); ++count) {
      write_checkpoint(count % replicas_.size());
      simulation_.run_for(kCheckpointIntervalS * 1s);
    }
  }

  void add_player(const BotPlan& bot) {
    const PlayerId player(bot.index + 1);
    if (get_replica_index(player) >= layout_.replica_count) return;
    Replica& replica = replicas_[get_replica_index(player)];
    now_ = now_ + 1ms;
    replica.commands = {encode_command({}, LoginCommand{player, 1, 0, bot.subspace})};
    apply_commands(replica);
    const uint64_t login_id = replica.shard->get_players().accounts.get(player).login_id;

    const UniverseTime time = get_subspace_time(bot.subspace, now_);
    const Flight flight(plan_.sites[bot.site_index], time, Random(bot.index));
    v1::Request request;
    *request.mutable_launch() =
        draw_ship_launch(plan_.scenario.universe, flight.get_motion(), random_);
    request.mutable_launch()->set_stamp(time.value);
    request.mutable_launch()->mutable_vessel()->clear_definition();
    request.mutable_launch()->mutable_vessel()->mutable_state()->set_payload(payload_);
    replica.commands = {encode_command({}, RequestCommand{{player, 1, 1}, login_id, request})};
    apply_commands(replica);
    const VesselId vessel = make_vessel_id(get_slot(player), now_.value << 6);
    SUBSPACE_CHECK(replica.shard->get_controls().find_pilot(vessel) == player);

    const size_t percentile = random_.draw_index(100);
    if (percentile >= 50) return;
    Activity activity = percentile < 20 ? Activity::kThrusting : Activity::kCoasting;
    if (percentile < 5) activity = Activity::kCloseFlying;
    pilots_.push_back({flight, bot.subspace, activity, {player, 1, login_id, true, {vessel}}});
    due_pilots_[random_.draw_index(5 * kRoundsPerSecond)].push_back(&pilots_.back());
  }

  void send_update(Pilot& pilot) {
    VesselUpdate& update = pilot.command.update;
    const UniverseTime time = get_subspace_time(pilot.subspace, now_);
    Milliseconds interval = pilot.activity == Activity::kThrusting ? 200ms : 50ms;
    if (pilot.activity == Activity::kCoasting) {
      interval = 5s;
      pilot.flight.coast_to(time);
    } else {
      pilot.flight.apply_thrust(time, get_acceleration(pilot.activity), 0.3, 20);
    }
    due_pilots_[(round_ + interval / kRoundInterval) % due_pilots_.size()].push_back(&pilot);

    std::string patch;
    std::generate_n(payload_.begin(), 8,
                    [&] { return static_cast<char>(random_.draw_index(256)); });
    encode_payload_patch(payload_, 1, patch);
    update.motion = pilot.flight.get_motion();
    update.attitude = pilot.flight.draw_attitude();
    update.payload = patch;
    ++update.update_number;
    replicas_[get_replica_index(pilot.command.player)].commands.push_back(
        encode_command({}, pilot.command));
  }

  // A landing awaits a barrier that is sent after its scene has loaded.
  void change_scenes() {
    if (round_ % (lag::kMinBarrierInterval / kRoundInterval) == 0) {
      for (Scene* scene : std::exchange(confirmed_scenes_, {})) close_scene(*scene);
      for (const auto& [scene, is_brief] : std::exchange(landings_, {})) {
        internal::FeedBarrier& barrier = *get_request(*scene).mutable_barrier();
        barrier.set_barrier_id(round_);
        barrier.add_subscription_ids(scene->id);
        if (is_brief) confirmed_scenes_.push_back(scene);
      }
    }
    due_scene_count_ +=
        kScenesPerSecond * layout_.scale / kGatewaysPerFeed * to_seconds(lag::kFeedRequestInterval);
    for (; due_scene_count_ >= 1; --due_scene_count_) {
      const bool is_brief = random_.draw_bernoulli(kBriefSceneShare);
      std::vector<Scene>& scenes = is_brief ? warping_scenes_ : scenes_;
      Scene& scene = scenes[random_.draw_index(scenes.size())];
      const bool is_landing = is_brief || random_.draw_bernoulli(0.5);
      reopen_scene(scene, is_landing ? 50s : 125s);
      if (is_landing) landings_.emplace_back(&scene, is_brief);
    }
  }

  internal::FeedRequest& get_request(const Scene& scene) {
    return gateways_.get_request(get_gateway(*scene.bot));
  }

  void close_scene(Scene& scene) {
    if (scene.id != 0) get_request(scene).add_closed_subscription_ids(std::exchange(scene.id, 0));
  }

  void reopen_scene(Scene& scene, Milliseconds window) {
    close_scene(scene);
    scene.id = ++last_scene_id_;
    const UniverseTime time = get_subspace_time(scene.bot->subspace, now_);
    internal::OpenSubscription& opened = *get_request(scene).add_opened_subscriptions();
    opened.set_subscription_id(scene.id);
    opened.set_start_time(time.value);
    opened.set_end_time((time + window).value);
    encode_motion(plan_.sites[scene.bot->site_index].make_motion_at(time),
                  *opened.mutable_centre());
    opened.set_centre_epoch(time.value);
    opened.set_radius_m(29e3);
    opened.set_member_limit(kMemberLimit * layout_.replica_count / layout_.shard_count +
                            kExtraMemberCount);
  }

  void write_checkpoint(size_t replica_index) {
    Checkpoint checkpoint;
    measure_cpu("capture",
                [&] { checkpoint = replicas_[replica_index].shard->begin_checkpoint(); });
    measure_cpu("store", [&] {
      WriteBatch batch;
      SUBSPACE_CHECK(checkpoint.encode(*store_, batch).ok() && store_->write(batch).ok());
    });
    measure_cpu("capture", [&] { checkpoint.on_written(); });
    if (replica_index > 0) return;
    measure_cpu("flush", [&] { SUBSPACE_CHECK(store_->flush().ok()); }, CLOCK_PROCESS_CPUTIME_ID);
  }

  const Layout layout_;
  const int64_t rounds_per_checkpoint_;
  const Plan plan_ = make_scaled_plan(layout_.scale);
  Random random_{1};
  v1::Settings settings_;
  TemporaryDirectory directory_;
  std::unique_ptr<KeyValueStore> store_ = open_rocksdb_store(directory_.get_path(), {}).value();
  Simulation simulation_;
  SimulatedMachine machine_{simulation_, "node"};
  std::optional<History> history_;
  std::deque<Replica> replicas_;
  Gateways gateways_;
  std::optional<FeedServer> server_;

  ClusterTime now_;
  int64_t round_ = 0;
  std::string payload_ = std::string(128, 'x');
  std::deque<Pilot> pilots_;
  std::array<std::vector<Pilot*>, 2048> due_pilots_;
  std::vector<Scene> scenes_;
  // Each is open only for a landing.
  std::vector<Scene> warping_scenes_;
  // Each with whether the scene closes after its barrier.
  std::vector<std::pair<Scene*, bool>> landings_;
  std::vector<Scene*> confirmed_scenes_;
  double due_scene_count_ = 0;
  uint64_t last_scene_id_ = 0;
  std::map<std::string, double> cpu_seconds_;
};

// Counters are in cores, or per second. "feeds" is the work of the scene loops and the query
// workers.
void run_data_node(benchmark::State& state, const Layout& layout) {
  DataNode node(layout);
  for (int64_t round = 0; round < (5 + kCheckpointIntervalS) * kRoundsPerSecond; ++round)
    node.run_round();
  node.take_cpu_seconds();
  node.take_message_count();
  const SceneStatistics start = node.get_statistics();
  while (state.KeepRunning()) node.run_round();

  const double duration_s = static_cast<double>(state.iterations()) / kRoundsPerSecond;
  for (const auto& [name, cpu_s] : node.take_cpu_seconds())
    state.counters[name] = cpu_s / duration_s;
  const auto get_rate = [&](uint64_t SceneStatistics::* count) {
    return static_cast<double>(node.get_statistics().*count - start.*count) / duration_s;
  };
  state.counters["matches"] = get_rate(&SceneStatistics::match_query_count);
  state.counters["versions"] = get_rate(&SceneStatistics::sent_version_count);
  state.counters["messages"] = static_cast<double>(node.take_message_count()) / duration_s;
  state.counters["queries"] = get_rate(&SceneStatistics::scene_query_count);
  state.counters["scenes"] = static_cast<double>(node.get_statistics().scene_count);
  state.counters["members"] = static_cast<double>(node.get_statistics().member_count);
}

auto* register_layout(const std::string& name, const Layout& layout) {
  return benchmark::RegisterBenchmark(("run_data_node/" + name).c_str(), run_data_node, layout)
      ->Iterations(20 * kRoundsPerSecond);
}

// The last three are a node of 16 cells at 600,000 players, with three, two and one scene loops.
const std::array kBenchmarks = {
    register_layout("pilots", {}),
    register_layout("many_feeds", {.feed_count = 128}),
    register_layout("shared_sites", {.gateways_per_site = 8}),
    register_layout("small_window",
                    {.window_bytes = 4 * kMinFeedWindowBytes, .gateways_per_site = 8}),
    register_layout("steady", {.has_import = true}),
    register_layout("third_of_cell", {10, 384, 8, 40, kMaxFeedWindowBytes, 1, true}),
    register_layout("half_of_cell", {10, 384, 12, 40, kMaxFeedWindowBytes, 1, true}),
    register_layout("cell", {10, 384, 24, 40, kMaxFeedWindowBytes, 1, true}),
};

}  // namespace
}  // namespace subspace::bench
