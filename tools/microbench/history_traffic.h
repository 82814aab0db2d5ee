#pragma once

#include <cmath>
#include <deque>
#include <vector>

#include "common/slot.h"
#include "unit/history/version_generator.h"

namespace subspace {

struct HistoryWrite {
  VersionPtr version;
  // Empty unless the version names a new definition.
  std::string definition;
};

// The writes of a population of players, who change activity every 24 s on average. Payloads and
// hashes are random, and definitions compress 8 times.
class HistoryTraffic {
 public:
  static constexpr Milliseconds kTick = 50ms;

  // A player creates 6 vessels an hour. With as many removals, their number is a random walk.
  explicit HistoryTraffic(size_t player_count, double removals_per_hour = 6)
      : removals_per_hour_(removals_per_hour), players_(player_count) {
    for (Player& player : players_) {
      player.id = 1 + random_.generate_below(500000);
      player.time = UniverseTime() + Milliseconds(random_.generate_below((3650 * kDay).count()));
      launch_vessel(player);
    }
  }

  std::vector<HistoryWrite> run_tick() {
    cluster_time_ = cluster_time_ + kTick;
    for (Player& player : players_) {
      if (random_.generate_bool(to_seconds(kTick) / 24)) choose_activity(player);
      player.time = player.time + kTick * player.warp_rate;
      if (player.period_ticks > 0 && ++player.tick_count % player.period_ticks == 0) {
        send_update(player);
      }
      if (is_due(1.5)) launch_vessel(player);
      if (is_due(4)) change_definition(player);
      // Half a dock, half an undock and one trade, each on two vessels.
      if (is_due(4)) trade_goods(player);
      if (is_due(removals_per_hour_)) remove_vessel(player);
    }
    return std::exchange(writes_, {});
  }

 private:
  struct Player {
    uint64_t id = 0;
    UniverseTime time;
    VersionPtr head;
    std::deque<VersionPtr> idle_vessels;
    int64_t warp_rate = 1;
    int period_ticks = 0;
    int tick_count = 0;
    Vector3 thrust;
  };

  bool is_due(double rate_per_hour) {
    return random_.generate_bool(rate_per_hour * to_seconds(kTick) / 3600);
  }

  VersionPtr emit_version(Version version, std::string definition = {}) {
    writes_.push_back({std::make_shared<Version>(std::move(version)), std::move(definition)});
    return writes_.back().version;
  }

  // 15% thrusting, 5% close flying, 30% coasting, 20% warping and 30% idle.
  void choose_activity(Player& player) {
    if (std::exchange(player.thrust, {}) != Vector3()) send_update(player);
    const uint64_t percentile = random_.generate_below(100);
    player.warp_rate = 1;
    player.period_ticks = 0;
    if (percentile < 20) {
      player.period_ticks = percentile < 15 ? 4 : 1;
      player.thrust = random_.generate_vector(percentile < 15 ? 5 : 0.1);
    } else if (percentile < 50) {
      player.period_ticks = 100;
    } else if (percentile < 70) {
      player.warp_rate = std::llround(std::pow(10, random_.generate_between(1, 5)));
    }
  }

  // With 2% of thrust noise and up to 3 ms of stamp jitter.
  void send_update(Player& player) {
    player.time = player.time + Milliseconds(random_.generate_below(4));
    const Vector3 thrust = player.thrust + random_.generate_vector(0.02 * norm(player.thrust));
    player.head = emit_version(random_.make_update(
        *player.head, random_.continue_motion(player.head->motion, player.time, thrust)));
  }

  // Lognormal sizes, with a median of 1.4 KB and a mean of 9 KB.
  std::string generate_definition(v1::VesselAttributes& attributes) {
    const double normal = std::sqrt(-2 * std::log(1 - random_.generate_fraction())) *
                          std::cos(random_.generate_between(0, 2 * M_PI));
    const auto size = static_cast<size_t>(std::min(1400 * std::exp(1.95 * normal), 1e6));
    const std::string part = random_.generate_bytes(size / 8 + 1);
    std::string definition;
    for (int count = 0; count < 8; ++count) definition += part;
    attributes.set_definition_hash(random_.generate_bytes(32));
    attributes.set_definition_size(definition.size());
    return definition;
  }

  Version make_event(const Player& player, const Version& head, v1::WriteKind kind,
                     const v1::VesselAttributes& attributes) const {
    return VersionGenerator::make_event(head, kind, player.time, cluster_time_, attributes);
  }

  // Each launch sheds three pieces of debris.
  void launch_vessel(Player& player) {
    if (player.head) player.idle_vessels.push_back(player.head);
    const Motion orbit = random_.generate_orbit(kEarth, player.time);
    for (int index = 0; index < 4; ++index) {
      v1::VesselAttributes attributes;
      attributes.set_name(fmt::format("vessel {}", ++vessel_count_));
      attributes.set_owner_id(player.id);
      attributes.set_launcher_id(player.id);
      attributes.set_owner_subspace_id(player.time.value - cluster_time_.value);
      const std::string definition = index == 0 ? generate_definition(attributes) : "";
      const VesselId vessel = make_vessel_id(get_slot(PlayerId(player.id)), vessel_count_);
      const VersionPtr launch =
          emit_version(random_.make_launch(vessel, orbit, attributes), definition);
      if (index == 0) {
        player.head = launch;
        continue;
      }
      player.idle_vessels.push_back(launch);
      player.head = emit_version(make_event(player, *player.head, v1::WRITE_KIND_SEPARATE,
                                            player.head->attributes->decode()));
    }
  }

  void change_definition(Player& player) {
    v1::VesselAttributes attributes = player.head->attributes->decode();
    const std::string definition = generate_definition(attributes);
    player.head = emit_version(
        make_event(player, *player.head, v1::WRITE_KIND_CHANGE_DEFINITION, attributes), definition);
  }

  void trade_goods(Player& player) {
    v1::VesselAttributes attributes = player.head->attributes->decode();
    attributes.clear_cargo();
    attributes.add_cargo()->set_quantity(1 + random_.generate_below(1000));
    Version version = make_event(player, *player.head, v1::WRITE_KIND_TRADE, attributes);
    version.pair_time = cluster_time_;
    version.partner = random_.choose_element(players_).head->vessel;
    player.head = emit_version(std::move(version));
  }

  void remove_vessel(Player& player) {
    if (player.idle_vessels.empty()) return;
    const Version& head = *player.idle_vessels.front();
    emit_version(make_event(player, head, v1::WRITE_KIND_REMOVE, head.attributes->decode()));
    player.idle_vessels.pop_front();
  }

  double removals_per_hour_;
  VersionGenerator random_{1};
  std::vector<Player> players_;
  std::vector<HistoryWrite> writes_;
  ClusterTime cluster_time_;
  uint64_t vessel_count_ = 0;
};

}  // namespace subspace
