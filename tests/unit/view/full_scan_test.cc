#include <algorithm>

#include "test_universe.h"

namespace subspace {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

v1::Settings make_settings(uint64_t seed) {
  v1::Settings settings;
  settings.set_max_view_size(seed % 2 == 0 ? 256 : seed % 4 == 1 ? 12 : 6);
  settings.set_near_set_size(3);
  return settings;
}

// Random writes, clock changes and node faults. Views are compared with a scan of every version.
class FullScanTest : public testing::TestWithParam<uint64_t>, public TestUniverse {
 protected:
  struct CheckedPlayer {
    std::unique_ptr<TestPlayer> player;
    // Writes committed before this time must be in the next landing.
    Duration request_time;
    // Since when each vessel has been wrongly present or absent.
    std::map<VesselId, Duration> wrong_since;
  };

  explicit FullScanTest(const v1::Settings& base_settings = make_settings(GetParam()))
      : TestUniverse(GetParam(), base_settings) {}

  // How far each player is ahead of the writers.
  std::vector<Milliseconds> player_offsets{0ms, 0ms, -300ms, -2500ms, -12'000ms, 4000ms, 60'000ms};
  // All players then have one focus, and the log times of their shards drift apart and together.
  bool shares_tables = false;

  // The first `pilot_count` vessels send 5 updates a second.
  void run_traffic(size_t vessel_count, size_t pilot_count);

  Vector3 generate_vector(double bound) {
    const auto generate = [&] { return (2 * random.generate_fraction() - 1) * bound; };
    return {generate(), generate(), generate()};
  }
  VesselId choose_vessel() { return random.choose_element(histories).first; }
  bool is_writable(VesselId id) { return !has_intent(id) && !find_version(id)->is_removal(); }
  bool is_flying(VesselId id) {
    return is_writable(id) && !find_version(id)->attributes->is_docked();
  }

  void write_random_event() {
    const VesselId vessel = choose_vessel();
    const VesselId other = choose_vessel();
    if (vessel == other || !is_writable(vessel) || !is_flying(other)) return;
    const AttributesPtr attributes = find_version(vessel)->attributes;
    const Duration delay = random.generate_duration({0ms, 80ms});
    const uint64_t choice = random.generate_below(12);
    if (attributes->is_docked()) {
      const VesselId host = attributes->get_host();
      if (is_writable(host)) write_pair(v1::WRITE_KIND_UNDOCK, host, vessel, delay);
    } else if (choice < 2 && !attributes->has_visitors()) {
      write_pair(v1::WRITE_KIND_DOCK, other, vessel, delay);
    } else if (choice == 2 && !attributes->has_visitors()) {
      commit_version(make_next_version(vessel, v1::WRITE_KIND_REMOVE));
    } else if (choice == 3) {
      commit_pair(make_next_version(vessel, v1::WRITE_KIND_SEPARATE),
                  make_first_version(get_current_motion(vessel), v1::WRITE_KIND_SEPARATE), 0ms);
    } else if (choice == 4) {
      launch_nearby(generate_vector(30e3), generate_vector(2000));
    } else if (choice < 7) {
      update_vessel(vessel, make_nearby_motion({generate_vector(40e3), {}}, get_time()));
    } else {
      write_pair(v1::WRITE_KIND_TRADE, other, vessel, delay);
    }
  }

  void change_random_player() {
    CheckedPlayer& checked = random.choose_element(players);
    TestPlayer& player = *checked.player;
    if (player.viewer->is_landing_pending() || player.clock.is_warping(get_log_time() - 1s)) return;
    checked.request_time = simulation.get_time();
    player.viewer->cancel_prepared_landing();
    v1::Focus focus = make_focus(choose_vessel(), choose_vessel());
    if (shares_tables) {
      const VesselId shared(random.choose_element(players).player->viewer->get_focus().vessel_id());
      if (!find_version(shared)->is_removal()) focus.set_vessel_id(shared.value);
      return player.viewer->set_focus(focus);
    }
    const uint64_t choice = random.generate_below(4);
    if (choice < 2) return player.start_warp(choice == 0 ? 3 : 10, 3s);
    if (choice == 2) return player.viewer->set_focus(focus);
    const Clock clock{get_log_time(), player.get_time() + 2s};
    player.viewer->prepare_landing(clock, focus, [&player, clock] {
      player.clock = clock;
      player.viewer->adopt_prepared_landing();
    });
  }

  void change_log_time_lag(TestPlayer& player) {
    player.min_log_time = player.get_log_time();
    player.log_time_lag = Milliseconds(random.generate_below(random.generate_bool(0.02) ? 80 : 25));
  }

  // The versions that a view at `time` may show if it reflects the commits before `commit_time`.
  std::vector<VersionPtr> list_allowed_versions(VesselId vessel, UniverseTime time,
                                                Duration commit_time) {
    std::vector<VersionPtr> allowed{nullptr};
    for (const auto& [version, committed_at] : histories.at(vessel)) {
      if (version->stamp > time) break;
      // The low watermark holds back a recent two-vessel write, and so its successors.
      const bool is_recent_pair = get_log_time() - version->pair_time < 400ms;
      if (committed_at < commit_time && !is_recent_pair) allowed.clear();
      allowed.push_back(version);
    }
    return allowed;
  }

  // Uses the version that `player` shows where there is one.
  std::optional<Vector3> find_position(const TestPlayer& player, VesselId vessel,
                                       UniverseTime time) {
    const auto shown = player.view.find(vessel);
    const VersionPtr version =
        shown == player.view.end() ? find_version(vessel, time) : shown->second;
    if (!version || version->is_removal()) return std::nullopt;
    if (const VesselId host = version->attributes->get_host(); host != VesselId()) {
      return propagate(system, find_version(host, time)->motion, time).position;
    }
    return propagate(system, version->motion, time).position;
  }

  bool is_membership_right(const TestPlayer& player, VesselId vessel, UniverseTime time) {
    const VesselId focus(player.viewer->get_focus().vessel_id());
    const auto centre = find_position(player, focus, time);
    const auto position = find_position(player, vessel, time);
    const double distance_m = centre && position ? norm(*position - *centre) : kInfinity;
    const bool is_cut = player.last_update.has_cut_distance_m() &&
                        vessel.value != player.viewer->get_focus().target_id();
    const double reach_m = is_cut ? player.last_update.cut_distance_m() : settings.view_radius_m();
    ++comparison_count;
    return player.view.contains(vessel) ? distance_m <= reach_m * 1.01 + 1
                                        : distance_m >= reach_m * 0.99 - 1;
  }

  void check_landing(CheckedPlayer& checked) {
    const TestPlayer& player = *checked.player;
    const auto list_allowed = [&](VesselId vessel) {
      return list_allowed_versions(vessel, player.get_time(), checked.request_time);
    };
    const auto is_settled = [&](VesselId vessel) {
      const std::vector<VersionPtr> allowed = list_allowed(vessel);
      const VesselId host = allowed[0] ? allowed[0]->attributes->get_host() : VesselId();
      return allowed.size() == 1 && (host == VesselId() || list_allowed(host).size() == 1);
    };
    checked.wrong_since.clear();
    for (const auto& [vessel, version] : player.view) {
      EXPECT_EQ(std::ranges::count(list_allowed(vessel), version), 1) << "a landing lacks a write";
    }
    if (!is_settled(VesselId(player.viewer->get_focus().vessel_id()))) return;
    for (const auto& [vessel, history] : histories) {
      EXPECT_TRUE(!is_settled(vessel) || is_membership_right(player, vessel, player.get_time()))
          << vessel.value;
    }
  }

  void check_lag(CheckedPlayer& checked) {
    const TestPlayer& player = *checked.player;
    const v1::ViewStatus status = player.last_update.status();
    if (player.viewer->is_landing_pending() || status == v1::VIEW_STATUS_INCOMPLETE ||
        status == v1::VIEW_STATUS_SUSPENDED) {
      ++skipped_check_count;
      return checked.wrong_since.clear();
    }
    const Duration now = simulation.get_time();
    for (const auto& [vessel, history] : histories) {
      if (is_membership_right(player, vessel, player.get_time())) {
        checked.wrong_since.erase(vessel);
      } else {
        // A fast vessel at the cut may be right only at the time for which a frame was selected.
        for (Milliseconds age = 100ms; age > 0ms; age -= 10ms) {
          if (is_membership_right(player, vessel,
                                  player.clock.get_time(player.get_log_time() - age)))
            checked.wrong_since[vessel] = now - age;
        }
        ASSERT_LE(now - checked.wrong_since.try_emplace(vessel, now).first->second, 1s)
            << "vessel " << vessel.value << ", in view: " << player.view.contains(vessel);
      }
    }
    ASSERT_LE(player.view.size(), settings.max_view_size());
    for (const auto* shown : {&player.view, &player.tracked}) {
      for (const auto& [vessel, version] : *shown) {
        const UniverseTime earlier = player.clock.get_time(get_log_time() - 1s);
        const VersionPtr oldest = list_allowed_versions(vessel, earlier, now - 1s)[0];
        ASSERT_GE(version->sequence, oldest ? oldest->sequence : 0)
            << "a version lags over 1 s, tracked: " << (shown == &player.tracked);
      }
    }
  }

  SeededRandom random{GetParam()};
  std::list<CheckedPlayer> players;
  size_t comparison_count = 0;
  size_t skipped_check_count = 0;
};

void FullScanTest::run_traffic(size_t vessel_count, size_t pilot_count) {
  std::vector<VesselId> vessels;
  for (size_t index = 0; index < vessel_count; ++index) {
    vessels.push_back(launch_nearby(generate_vector(25e3), generate_vector(150)));
  }
  for (const Milliseconds offset : player_offsets) {
    CheckedPlayer& checked = players.emplace_back();
    checked.player = std::make_unique<TestPlayer>(
        *this, get_time() + offset, make_focus(vessels[shares_tables ? 0 : players.size()]));
    checked.player->on_landing = [this, &checked] { check_landing(checked); };
    checked.player->viewer->set_tracked_vessels(std::span(vessels).subspan(10, 20));
  }

  constexpr size_t kStepCount = 800;
  for (size_t step = 1; step <= kStepCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    for (size_t index = step % 4; index < pilot_count; index += 4) {
      if (is_flying(vessels[index])) apply_thrust(vessels[index], index % 2 == 0 ? 10 : -3);
    }
    if (random.generate_bool(0.4)) write_random_event();
    if (random.generate_bool(0.05)) change_random_player();
    if (step % 60 == 0) start_checkpoints();
    if (step % 100 == 30) set_node_reachable(step / 100 % kShardCount, false);
    if (step % 100 == 70) set_node_reachable(step / 100 % kShardCount, true);
    if (shares_tables) change_log_time_lag(*random.choose_element(players).player);
    simulation.run_for(50ms);
    for (CheckedPlayer& checked : players) check_lag(checked);
  }
  if (HasFailure()) return;
  EXPECT_LT(skipped_check_count, kStepCount * players.size() / 10);
  EXPECT_GT(comparison_count, 100'000);

  players.clear();
  simulation.run_for(1s);
  EXPECT_EQ(views->get_statistics().held_version_count, 0);
  EXPECT_EQ(sum_statistic(&SceneStatistics::member_count), 0);
}

TEST_P(FullScanTest, ViewsEqualAFullScan) { run_traffic(80, 20); }

// Every view is cut, and most of its vessels move.
class CrowdFullScanTest : public FullScanTest {
 protected:
  CrowdFullScanTest() : FullScanTest(make_settings(1)) {}
};

TEST_P(CrowdFullScanTest, ViewsEqualAFullScan) { run_traffic(240, 200); }

class SharedTableFullScanTest : public FullScanTest {};

TEST_P(SharedTableFullScanTest, ViewsEqualAFullScan) {
  player_offsets = {0ms, 0ms, 0ms, 0ms, -2500ms, -2500ms, -2500ms, 4000ms, 4000ms};
  shares_tables = true;
  run_traffic(80, 40);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SharedTableFullScanTest, testing::Range<uint64_t>(0, 6));
INSTANTIATE_TEST_SUITE_P(Seeds, CrowdFullScanTest, testing::Range<uint64_t>(0, 4));
INSTANTIATE_TEST_SUITE_P(Seeds, FullScanTest, testing::Range<uint64_t>(0, 10));
INSTANTIATE_TEST_SUITE_P(RareCases, FullScanTest, testing::Values(41, 97, 150));

}  // namespace
}  // namespace subspace
