// One gateway and three data nodes in simulated time. An iteration is one simulated second, so its
// duration is the share of a core that all four take.

#include <benchmark/benchmark.h>

#include <chrono>
#include <deque>

#include "orbit/elements.h"
#include "unit/view/test_universe.h"

namespace subspace {
namespace {

using Stopwatch = std::chrono::steady_clock;

constexpr Milliseconds kStep = 10ms;
constexpr size_t kStepsPerUpdate = 20;

// Writes its frames and discards them.
class DiscardingPlayer final : public ViewerHost {
 public:
  DiscardingPlayer(TestUniverse& universe, VesselId focus, Duration& output_time)
      : universe_(universe),
        clock_{universe.get_log_time(), universe.get_time()},
        frame_timer_(universe.gateway_loop, [this, &output_time] {
          static std::string frame;
          frame.clear();
          const auto start = Stopwatch::now();
          for (int level = 0; level < Viewer::kPrefetchLevelCount; ++level)
            viewer_->prefetch_output(level);
          viewer_->append_output(get_time(), frame);
          output_time += Stopwatch::now() - start;
        }) {
    viewer_ = universe.views->create_viewer(*this);
    viewer_->set_focus(make_focus(focus));
  }

  const Clock& get_clock() const override { return clock_; }
  ClusterTime get_log_time() const override { return universe_.get_log_time(); }
  void on_landing_ready() override { frame_timer_.start(0ms); }
  const LogTimeSource& get_shard() const override { return universe_; }
  void on_view_output(const FrameRequest& /*request*/) override {
    if (!frame_timer_.is_running()) frame_timer_.start(60ms);
  }

 private:
  TestUniverse& universe_;
  Clock clock_;
  Timer frame_timer_;
  std::unique_ptr<Viewer> viewer_;
};

class Traffic {
 public:
  // A pilot circles its home at 50 m/s, with 5 updates a second.
  VesselId add_pilot(const Motion& site) {
    const Motion home = make_home(site, 800);
    return pilots_.emplace_back(universe_.launch_vessel(home), home).first;
  }
  VesselId add_debris(const Motion& site) { return universe_.launch_vessel(make_home(site, 8000)); }
  Motion draw_site() {
    const auto draw = [&](double limit) { return random_.generate_fraction() * limit; };
    const OrbitalElements elements{6.6e6 + draw(1e6), 0, draw(180), draw(360), 0, draw(360)};
    return make_motion(kEarth, universe_.get_time(),
                       compute_state(elements, universe_.system.get_body(kEarth).mu));
  }

  void measure_traffic(benchmark::State& state, const std::vector<VesselId>& focuses) {
    for (size_t step = 0; step < 2 * kStepsPerUpdate; ++step) run_step();
    for (size_t index = 0; index < focuses.size(); ++index) {
      players_.emplace_back(universe_, focuses[index], output_time_);
      if (index % (focuses.size() / 200 + 1) == 0) run_step();
    }
    for (int step = 0; step < 2s / kStep; ++step) run_step();
    const ViewStatistics before = universe_.views->get_statistics();
    output_time_ = {};
    for (auto _ : state) {
      for (int step = 0; step < 1s / kStep; ++step) run_step();
    }
    const ViewStatistics after = universe_.views->get_statistics();
    const auto get_rate = [&](uint64_t ViewStatistics::* field) {
      return static_cast<double>(after.*field - before.*field) /
             static_cast<double>(state.iterations());
    };
    state.counters["deliveries"] = get_rate(&ViewStatistics::delivery_count);
    state.counters["propagations"] = get_rate(&ViewStatistics::propagation_count);
    state.counters["scenes"] = static_cast<double>(after.scene_count);
    state.counters["frame_ns_per_delivery"] =
        static_cast<double>(output_time_.count()) /
        static_cast<double>(after.delivery_count - before.delivery_count);
  }

 private:
  Motion make_home(const Motion& site, double max_offset_m) {
    const auto draw = [&] { return (2 * random_.generate_fraction() - 1) * max_offset_m; };
    StateVector state = propagate(universe_.system, site, site.epoch);
    state.position = state.position + Vector3{draw(), draw(), draw()};
    return make_motion(site.body, site.epoch, state);
  }

  void run_step() {
    const UniverseTime time = universe_.get_time();
    for (size_t index = ++step_count_ % kStepsPerUpdate; index < pilots_.size();
         index += kStepsPerUpdate) {
      const auto& [vessel, home] = pilots_[index];
      const double angle = 0.1 * to_seconds(time - home.epoch) + static_cast<double>(index);
      const Vector3 outward{std::cos(angle), std::sin(angle), 0};
      const auto [position, velocity] = propagate(universe_.system, home, time);
      Motion motion = make_motion(
          home.body, time, {position + outward * 500, velocity + cross({0, 0, 50}, outward)});
      motion.thrust_um_s2 = {static_cast<int32_t>(-5e6 * outward.x),
                             static_cast<int32_t>(-5e6 * outward.y), 0};
      Version version = universe_.make_next_version(vessel, v1::WRITE_KIND_UPDATE);
      version.motion = motion;
      version.payload.assign(128, 'p');
      universe_.commit_version(std::move(version));
    }
    universe_.simulation.run_for(kStep);
  }

  TestUniverse universe_;
  SeededRandom random_{1};
  std::vector<std::pair<VesselId, Motion>> pilots_;
  size_t step_count_ = 0;
  Duration output_time_{};
  std::deque<DiscardingPlayer> players_;
};

// Each viewer has a site of its own, so a delivery finds nothing in the processor's cache.
void deliver_to_crews(benchmark::State& state) {
  Traffic traffic;
  std::vector<VesselId> focuses;
  for (int64_t index = 0; index < state.range(0); ++index) {
    const Motion site = traffic.draw_site();
    focuses.push_back(traffic.add_pilot(site));
    traffic.add_pilot(site);
    for (int count = 0; count < 40; ++count) traffic.add_debris(site);
  }
  traffic.measure_traffic(state, focuses);
}
BENCHMARK(deliver_to_crews)->Arg(3000)->Iterations(5)->Unit(benchmark::kMillisecond);

// All pilots are at one site, and this gateway is one of 16 that serve them.
void deliver_to_crowd(benchmark::State& state) {
  Traffic traffic;
  std::vector<VesselId> focuses;
  const Motion site = traffic.draw_site();
  for (int64_t index = 0; index < state.range(0); ++index) {
    const VesselId vessel = traffic.add_pilot(site);
    if (index % 16 == 0) focuses.push_back(vessel);
  }
  traffic.measure_traffic(state, focuses);
}
BENCHMARK(deliver_to_crowd)
    ->Arg(1250)
    ->Arg(2500)
    ->Arg(5000)
    ->Iterations(5)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace subspace
