#include <algorithm>
#include <cmath>
#include <numbers>

#include "checker/checks.h"

// "Authority" in docs/time-rules.md.

namespace subspace::checker {
namespace {

constexpr double kDriftMetresPerSecond = 10;
constexpr double kRoundingMetres = 0.05;
constexpr double kRoundingMetresPerSecond = 0.001;

struct TimedMotion {
  Motion motion;
  int64_t time = 0;
};

TimedMotion find_motion_in_effect(const Version& version, int64_t time) {
  TimedMotion found{*version.motion, version.state_time};
  if (version.plan == nullptr) return found;
  for (const v1::Leg& leg : version.plan->legs()) {
    if (leg.start_time() <= time) found = {to_motion(leg.motion()), leg.start_time()};
  }
  return found;
}

void check_step(const Run& run, const Version& version, const TimedMotion& from,
                const TimedMotion& to, double offset_m, Findings& findings) {
  const v1::Settings& settings = run.settings;
  const Location coast = run.propagator.locate_coasting(from.motion, from.time, nullptr, to.time);
  if (coast.is_ambiguous) return;
  if (coast.is_crashed) {
    if (settings.are_crashes_final())
      findings.report(kWriteRules, "{} follows a final crash", describe(version));
    return;
  }
  if (settings.max_acceleration_m_s2() == 0) return;
  findings.add_count("reachable_states");
  const Location expected = run.propagator.convert_to_frame(coast, to.motion.body_id, to.time);
  const Location actual = run.propagator.locate(to.motion, to.time, to.time);
  const double seconds =
      static_cast<double>(std::min<int64_t>(to.time - from.time, settings.max_burn_ms())) / 1000;
  const double delta_v = settings.max_acceleration_m_s2() * seconds;
  const double surface_speed =
      from.motion.is_landed || to.motion.is_landed ? settings.max_surface_speed_m_s() : 0;
  const double distance = (actual.state.position - expected.state.position).get_length();
  const double speed = (actual.state.velocity - expected.state.velocity).get_length();
  const double margin = expected.error_m + actual.error_m;
  const double thrust =
      to.motion.has_thrust()
          ? std::hypot<double>(to.motion.thrust[0], to.motion.thrust[1], to.motion.thrust[2]) / 1e6
          : 0;
  if (distance > (delta_v / 2 + surface_speed + kDriftMetresPerSecond) * seconds + kRoundingMetres +
                     offset_m + margin ||
      speed > delta_v + surface_speed + kRoundingMetresPerSecond + margin ||
      thrust > settings.max_acceleration_m_s2() + 2 * kRoundingMetresPerSecond) {
    findings.report(
        kWriteRules,
        "{} deviates by {:.2f} m and {:.2f} m/s at time {}, after {} s, with thrust {:.2f} m/s^2",
        describe(version), distance, speed, to.time, seconds, thrust);
  }
}

bool is_at_site(const Run& run, const Version& launch, const v1::LaunchSite& site) {
  const Motion& motion = *launch.motion;
  if (site.body_id() != motion.body_id || motion.is_landed != (site.radius_m() > 0)) return false;
  const Body& body = run.propagator.get_body(motion.body_id);
  // At time 0, body-fixed and inertial axes coincide.
  const StateVector state = run.propagator.locate(motion, 0, 0).state;
  if (!motion.is_landed) {
    return Conic(state, body.mu).get_apoapsis() - body.radius_m <=
           static_cast<double>(site.max_orbit_altitude_m()) * 1.000001 + 1;
  }
  const double latitude = site.latitude_deg() * std::numbers::pi / 180;
  const double longitude = site.longitude_deg() * std::numbers::pi / 180;
  const Vector direction{std::cos(latitude) * std::cos(longitude),
                         std::cos(latitude) * std::sin(longitude), std::sin(latitude)};
  return (state.position - direction * body.radius_m).get_length() <= site.radius_m() + 1.0;
}

// Null if it is unknown. For a separated part, that is the version of its parent.
const Version* find_predecessor(const Run& run, const Vessel& vessel, const Version& version) {
  if (version.sequence > 1) return vessel.find_version(version.sequence - 1);
  const auto pair = vessel.pairs.find(1);
  const Vessel* parent = pair == vessel.pairs.end() ? nullptr : run.find_vessel(pair->second.first);
  return parent == nullptr ? nullptr : parent->find_version(pair->second.second - 1);
}

}  // namespace

void check_authority(const Run& run, const Vessel& vessel, Findings& findings) {
  const v1::Settings& settings = run.settings;
  const auto& sites = settings.launch_sites();
  if (sites.empty() && settings.max_acceleration_m_s2() == 0 && !settings.are_crashes_final())
    return;
  for (const Version& version : vessel.versions) {
    const bool is_launch = version.kind == v1::WRITE_KIND_LAUNCH;
    if ((version.is_event() && !is_launch && version.kind != v1::WRITE_KIND_SEPARATE) ||
        version.write == nullptr || version.motion == nullptr || version.write->player_id == 0 ||
        run.service_player_ids.contains(version.write->player_id)) {
      continue;
    }
    if (is_launch && !sites.empty() && std::ranges::none_of(sites, [&](const auto& site) {
          return is_at_site(run, version, site);
        })) {
      findings.report(kWriteRules, "{} is at no launch site", describe(version));
    }
    TimedMotion state{*version.motion, version.stamp};
    if (const Version* previous = find_predecessor(run, vessel, version);
        previous != nullptr && previous->motion != nullptr) {
      check_step(run, version, find_motion_in_effect(*previous, version.stamp), state,
                 version.sequence == 1 ? settings.dock_distance_m() : 0, findings);
    }
    for (int index = 0; version.plan != nullptr && index < version.plan->legs_size(); ++index) {
      const v1::Leg& leg = version.plan->legs(index);
      const TimedMotion next{to_motion(leg.motion()), leg.start_time()};
      check_step(run, version, state, next, 0, findings);
      state = next;
    }
  }
}

}  // namespace subspace::checker
