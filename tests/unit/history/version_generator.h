#pragma once

#include <string>

#include "model/version.h"
#include "orbit/elements.h"
#include "orbit/trajectory.h"
#include "support/seeded_random.h"

namespace subspace {

// Makes the versions of synthetic vessels.
class VersionGenerator : public SeededRandom {
 public:
  using SeededRandom::SeededRandom;

  double generate_between(double low, double high) {
    return low + (high - low) * generate_fraction();
  }

  Vector3 generate_vector(double max_component) {
    return Vector3{generate_between(-1, 1), generate_between(-1, 1), generate_between(-1, 1)} *
           max_component;
  }

  std::string generate_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = static_cast<char>(generate_bits());
    return bytes;
  }

  Motion generate_orbit(BodyId body_id, UniverseTime epoch, double eccentricity = 0.005) {
    const Body& body = SolarSystem::get_built_in().get_body(body_id);
    const double periapsis_m = body.radius_m + generate_between(3e5, 1e6);
    const OrbitalElements elements{periapsis_m / (1 - eccentricity), eccentricity,
                                   generate_between(0, 100),         generate_between(0, 360),
                                   generate_between(0, 360),         generate_between(0, 360)};
    return make_motion(body_id, epoch, compute_state(elements, body.mu));
  }

  Version make_launch(VesselId vessel, const Motion& motion, const v1::VesselAttributes& message) {
    return {.vessel = vessel,
            .sequence = 1,
            .stamp = motion.epoch,
            .write_kind = v1::WRITE_KIND_LAUNCH,
            .motion = motion,
            .attitude = generate_bits(),
            .payload = generate_bytes(128),
            .attributes = std::make_shared<Attributes>(message),
            .actor = PlayerId(message.owner_id())};
  }

  // Changes 8 payload bytes, and each attitude component by up to 1/256.
  Version make_update(const Version& head, const Motion& motion) {
    Version version{.vessel = head.vessel,
                    .sequence = head.sequence + 1,
                    .stamp = motion.epoch,
                    .motion = motion,
                    .attitude = head.attitude ^ (generate_bits() & 0x007f007f007f007f),
                    .payload = head.payload,
                    .attributes = head.attributes,
                    .pair_time = head.pair_time};
    version.payload.replace(16, 8, generate_bytes(8));
    return version;
  }

  static Version make_event(const Version& head, v1::WriteKind kind, UniverseTime stamp,
                            ClusterTime cluster_time, const v1::VesselAttributes& message) {
    Version version = head;
    ++version.sequence;
    version.stamp = stamp;
    version.write_kind = kind;
    version.attributes = std::make_shared<Attributes>(message);
    version.actor = head.attributes->get_owner();
    version.cluster_time = cluster_time;
    return version;
  }

  // Where `motion` is at `time`, with a new thrust in m/s^2. A crashed vessel gets a new orbit.
  Motion continue_motion(const Motion& motion, UniverseTime time, const Vector3& thrust = {}) {
    const Location location = locate(SolarSystem::get_built_in(), motion, time);
    Motion next = location.is_crashed ? generate_orbit(location.body, time)
                                      : make_motion(location.body, time, location.state);
    next.thrust_um_s2 = {static_cast<int32_t>(thrust.x * 1e6), static_cast<int32_t>(thrust.y * 1e6),
                         static_cast<int32_t>(thrust.z * 1e6)};
    return next;
  }

  // Burns, coasts and long gaps, and jumps to landed, eccentric, escaping and crashing motions.
  Motion generate_next_motion(const Version& head) {
    const Motion& motion = head.motion;
    const uint64_t max_gap_ms =
        generate_bool(0.9) ? 400 : uint64_t{1} << generate_below(generate_bool(0.8) ? 16 : 32);
    const UniverseTime time = head.stamp + Milliseconds(generate_below(max_gap_ms));
    if (generate_bool(0.01)) return generate_unusual_motion(time);
    if (motion.is_landed && generate_bool(0.97)) {
      Motion next = motion;
      next.epoch = time;
      next.position_mm[0] += static_cast<int64_t>(generate_below(8000));
      return next;
    }
    const auto [x, y, z] = motion.thrust_um_s2;
    const bool is_thrusting = (x | y | z) != 0;
    Vector3 thrust;
    if (generate_bool(0.03) != is_thrusting) {
      thrust = Vector3{x * 1e-6, y * 1e-6, z * 1e-6} +
               generate_vector(is_thrusting || generate_bool(0.3) ? 0.1 : 20);
    }
    return continue_motion(motion, time, thrust);
  }

 private:
  Motion generate_unusual_motion(UniverseTime time) {
    const BodyId body = generate_bool(0.5) ? kEarth : kMoon;
    if (generate_bool(0.2)) {
      const Vector3 position = get_surface_position(SolarSystem::get_built_in().get_body(body),
                                                    generate_between(-80, 80), 0);
      return make_landed_motion(body, time, position);
    }
    Motion motion = generate_orbit(body, time, generate_bool(0.5) ? generate_between(0, 0.9) : 0);
    const double speed_factor = generate_bool(0.5) ? generate_between(0.3, 2.5) : 1;
    for (int64_t& component : motion.velocity_um_s) {
      component = static_cast<int64_t>(static_cast<double>(component) * speed_factor);
    }
    return motion;
  }
};

// Equal for two versions exactly if all their fields are.
inline std::string serialize_version(const Version& version) {
  v1::VesselVersion message;
  encode_version_without_attributes(version, message);
  return message.SerializeAsString() + version.attributes->get_encoded() +
         std::to_string(version.pair_time.value);
}

}  // namespace subspace
