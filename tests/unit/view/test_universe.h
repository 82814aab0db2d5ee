#pragma once

#include <cmath>

#include "orbit/trajectory.h"
#include "test_player.h"

namespace subspace {

// Writes vessels near a reference orbit, in one subspace.
class TestUniverse : public FeedCluster {
 public:
  explicit TestUniverse(uint64_t seed = 1, const v1::Settings& base_settings = {})
      : FeedCluster(seed, base_settings) {}

  UniverseTime get_time() const { return get_subspace_time(SubspaceId(1e9), get_log_time()); }

  // `offset` is relative to the reference orbit, which starts along +y at a point on +x.
  Motion make_nearby_motion(const StateVector& offset, UniverseTime time) const {
    constexpr double kRadiusM = 7e6;
    const double speed = std::sqrt(system.get_body(kEarth).mu / kRadiusM);
    const Motion orbit = make_motion(kEarth, UniverseTime(1e9), {{kRadiusM, 0, 0}, {0, speed, 0}});
    const StateVector state = propagate(system, orbit, time);
    return make_motion(kEarth, time,
                       {state.position + offset.position, state.velocity + offset.velocity});
  }

  Version make_first_version(const Motion& motion, v1::WriteKind kind) {
    v1::VesselAttributes attributes;
    attributes.set_owner_id(7);
    return {.vessel = allocate_vessel_id(),
            .sequence = 1,
            .stamp = motion.epoch,
            .write_kind = kind,
            .motion = motion,
            .attributes = std::make_shared<const Attributes>(attributes)};
  }

  Version make_next_version(VesselId vessel, v1::WriteKind kind) const {
    const VersionPtr head = find_version(vessel);
    return {.vessel = vessel,
            .sequence = head->sequence + 1,
            .stamp = get_time(),
            .write_kind = kind,
            .motion = head->motion,
            .attributes = head->attributes,
            .pair_time = head->pair_time};
  }

  VesselId launch_vessel(const Motion& motion) {
    const Version version = make_first_version(motion, v1::WRITE_KIND_LAUNCH);
    commit_version(version);
    return version.vessel;
  }

  VesselId launch_nearby(Vector3 position, Vector3 velocity = {}) {
    return launch_vessel(make_nearby_motion({position, velocity}, get_time()));
  }

  void update_vessel(VesselId vessel, const Motion& motion) {
    Version version = make_next_version(vessel, v1::WRITE_KIND_UPDATE);
    version.motion = motion;
    commit_version(version);
  }

  Motion get_current_motion(VesselId vessel) const {
    return make_motion(kEarth, get_time(),
                       propagate(system, find_version(vessel)->motion, get_time()));
  }

  void apply_thrust(VesselId vessel, int32_t acceleration_m_s2) {
    Motion motion = get_current_motion(vessel);
    motion.thrust_um_s2 = {0, 0, acceleration_m_s2 * 1'000'000};
    update_vessel(vessel, motion);
  }

  // A dock, an undock or a trade.
  void write_pair(v1::WriteKind kind, VesselId host_id, VesselId visitor_id, Duration delay) {
    Version host = make_next_version(host_id, kind);
    Version visitor = make_next_version(visitor_id, kind);
    v1::VesselAttributes host_attributes = host.attributes->decode();
    v1::VesselAttributes visitor_attributes = visitor.attributes->decode();
    auto& ports = *host_attributes.mutable_occupied_ports();
    if (kind == v1::WRITE_KIND_DOCK) {
      ports.Add()->set_visitor_id(visitor_id.value);
      visitor_attributes.set_host_id(host_id.value);
    } else if (kind == v1::WRITE_KIND_UNDOCK) {
      ports.erase(std::find_if(ports.begin(), ports.end(), [&](const v1::OccupiedPort& port) {
        return port.visitor_id() == visitor_id.value;
      }));
      visitor_attributes.clear_host_id();
      visitor.motion = get_current_motion(host_id);
    } else {
      host_attributes.add_cargo()->set_good_id(host.sequence);
      visitor_attributes.add_cargo()->set_good_id(visitor.sequence);
    }
    host.attributes = std::make_shared<const Attributes>(host_attributes);
    visitor.attributes = std::make_shared<const Attributes>(visitor_attributes);
    commit_pair(host, visitor, delay);
  }

  uint64_t sum_statistic(uint64_t SceneStatistics::* field) const {
    uint64_t sum = 0;
    for (size_t index = 0; index < kShardCount; ++index) sum += get_scene_statistics(index).*field;
    return sum;
  }
};

}  // namespace subspace
