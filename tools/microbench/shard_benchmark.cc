#include <benchmark/benchmark.h>

#include "shard/shard.h"
#include "support/simulated_machine.h"
#include "unit/shard/requests.h"

namespace subspace {
namespace {

constexpr size_t kCommandsPerEntry = 100;

// A follower of a universe with one shard. Player N has login id N and pilots vessels[N - 1].
struct BenchmarkShard {
  BenchmarkShard() {
    settings.set_shard_count(1);
    settings.set_max_commands_per_second(1'000'000);
    settings.set_max_updates_per_second(1'000'000);
    history.emplace(machine.get_loop(), machine.get_store(), machine.get_file_system(),
                    SolarSystem::get_built_in(), make_history_options(settings));
    shard = Shard::load(ShardId(0), settings, history->get_solar_system(), history->get_options(),
                        machine.get_store())
                .value();
    shard->start(*history, now);
  }

  void apply_entry(const std::vector<std::string>& commands) {
    now = now + 1ms;
    const std::vector<std::string_view> views(commands.begin(), commands.end());
    SUBSPACE_CHECK(shard->apply_entry(now, views).ok());
  }

  std::string encode_request(uint64_t player, const v1::Request& request) {
    return encode_command(
        {}, RequestCommand{{PlayerId(player), 1, ++last_request_id}, player, request});
  }

  void add_player(std::string_view vessel_text) {
    const PlayerId player(vessels.size() + 1);
    apply_entry({encode_command({}, LoginCommand{player, 1}),
                 encode_request(player.value, parse_text("launch < stamp: {} vessel < {} > >", now,
                                                         vessel_text))});
    vessels.push_back(make_vessel_id(get_slot(player), now.value << 6));
    SUBSPACE_CHECK(shard->get_history().find_head(vessels.back()) != nullptr);
  }

  uint64_t count_appended_versions() const {
    uint64_t count = 0;
    for (const VesselId vessel : vessels)
      count += shard->get_history().find_head(vessel)->sequence - 1;
    return count;
  }

  v1::Settings settings;
  Simulation simulation;
  SimulatedMachine machine{simulation, "node"};
  std::optional<History> history;
  std::unique_ptr<Shard> shard;
  ClusterTime now;
  uint64_t last_request_id = 0;
  std::vector<VesselId> vessels;
};

v1::Request make_typical_update() {
  v1::Request request = parse_text(
      "request_id: 5000 update < vessel_id: 1 stamp: 31536000000 update_number: 5000 state < "
      "attitude: 1 motion < body_id: 4 x_mm: 7000000000 y_mm: 1234567 z_mm: 7654321 "
      "vx_um_s: 1234567 vy_um_s: 7546053290 vz_um_s: 7654321 ax_um_s2: 900000 > > >");
  request.mutable_update()->mutable_state()->set_payload(std::string(128, 'x'));
  return request;
}

void decode_update_as_protobuf(benchmark::State& state) {
  const std::string encoded = make_typical_update().SerializeAsString();
  v1::Request request;
  for (auto iteration : state) SUBSPACE_CHECK(request.ParseFromString(encoded));
}
BENCHMARK(decode_update_as_protobuf);

void decode_update_as_record(benchmark::State& state) {
  const v1::Request request = make_typical_update();
  const std::string encoded = encode_command(
      {~uint64_t{0}, 5000},
      UpdateCommand{PlayerId(5000), 5000, 5000, false, decode_update(request.update())});
  for (auto iteration : state) {
    Origin origin;
    Command command;
    SUBSPACE_CHECK(decode_command(encoded, origin, command));
  }
}
BENCHMARK(decode_update_as_record);

// The argument is the number of pilots, who are drawn at random. Checkpoints are not included.
void apply_update(benchmark::State& state) {
  BenchmarkShard universe;
  for (int index = 0; index < state.range(0); ++index) universe.add_player(kOrbitState);
  const v1::Request request = make_typical_update();
  VesselUpdate update = decode_update(request.update());
  std::vector<uint64_t> update_numbers(universe.vessels.size());
  std::vector<std::string> commands(kCommandsPerEntry);
  while (state.KeepRunningBatch(kCommandsPerEntry)) {
    state.PauseTiming();
    for (std::string& command : commands) {
      const uint64_t index = universe.simulation.get_random().generate_below(state.range(0));
      update.vessel = universe.vessels[index];
      update.update_number = ++update_numbers[index];
      update.motion.epoch = UniverseTime(universe.now.value);
      command = encode_command({}, UpdateCommand{PlayerId(index + 1), 1, index + 1, false, update});
    }
    state.ResumeTiming();
    universe.apply_entry(commands);
  }
  SUBSPACE_CHECK(std::cmp_equal(universe.count_appended_versions(), state.iterations()));
}
BENCHMARK(apply_update)->Arg(100)->Arg(10'000)->Iterations(200'000);

// Successful trades with one station. All of the actor's, visitor's and host's steps are included.
void apply_trade(benchmark::State& state) {
  constexpr std::string_view kOffer =
      "gives < good_id: 1 quantity: 1 > takes < good_id: 2 quantity: 1 >";
  BenchmarkShard universe;
  for (size_t index = 0; index < kCommandsPerEntry; ++index) {
    universe.add_player(fmt::format("{} cargo < good_id: 2 quantity: 100000 >", kOrbitState));
  }
  universe.add_player(
      fmt::format("{} {} kind: VESSEL_KIND_STATION cargo < good_id: 1 quantity: 100000 > offers < "
                  "{} is_standing: true >",
                  kOrbitState, kOpenAccess, kOffer));
  v1::Request request = parse_text("trade < host_id: {} offer < {} > lot_count: 1 >",
                                   universe.vessels.back(), kOffer);
  std::vector<std::string> commands(kCommandsPerEntry);
  while (state.KeepRunningBatch(kCommandsPerEntry)) {
    state.PauseTiming();
    for (size_t index = 0; index < kCommandsPerEntry; ++index) {
      request.mutable_trade()->set_visitor_id(universe.vessels[index].value);
      commands[index] = universe.encode_request(index + 1, request);
    }
    state.ResumeTiming();
    universe.apply_entry(commands);
  }
  SUBSPACE_CHECK(std::cmp_equal(universe.count_appended_versions(), 2 * state.iterations()));
}
BENCHMARK(apply_trade)->Iterations(20'000);

}  // namespace
}  // namespace subspace
