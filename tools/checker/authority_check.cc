#include "checker/authority_check.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "checker/checks.h"
#include "checker/operator_flags.h"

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

// By how much a value exceeds its limit, and how far rounding may change that.
struct Excess {
  bool is_certain() const { return amount > margin; }
  bool is_possible() const { return amount > -margin; }

  double amount = -std::numeric_limits<double>::infinity();
  double margin = 0;
};

// A state or leg, compared with the coast from the one before it.
struct Step {
  Location coast;
  double seconds = 0;
  Excess distance_m;
  Excess speed_m_s;
};

Excess measure_thrust(const v1::Settings& settings, const Motion& motion) {
  if (settings.max_acceleration_m_s2() == 0 || !motion.has_thrust()) return {};
  const double thrust =
      std::hypot<double>(motion.thrust[0], motion.thrust[1], motion.thrust[2]) / 1e6;
  return {thrust - settings.max_acceleration_m_s2() - kRoundingMetresPerSecond,
          kRoundingMetresPerSecond};
}

Step measure_step(const Run& run, const TimedMotion& from, const TimedMotion& to, double offset_m) {
  const v1::Settings& settings = run.settings;
  const Location coast = run.propagator.locate_coasting(from.motion, from.time, nullptr, to.time);
  if (coast.is_ambiguous || coast.is_crashed || settings.max_acceleration_m_s2() == 0)
    return {coast};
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
  const double max_distance =
      (delta_v / 2 + surface_speed + kDriftMetresPerSecond) * seconds + kRoundingMetres + offset_m;
  return {coast,
          seconds,
          {distance - max_distance, margin},
          {speed - delta_v - surface_speed - kRoundingMetresPerSecond, margin}};
}

void check_step(const Run& run, const Version& version, const TimedMotion& from,
                const TimedMotion& to, double offset_m, Findings& findings) {
  const Step step = measure_step(run, from, to, offset_m);
  if (step.coast.is_ambiguous) return;
  if (step.coast.is_crashed) {
    if (run.settings.are_crashes_final())
      findings.report(kWriteRules, "{} follows a final crash", describe(version));
    return;
  }
  if (run.settings.max_acceleration_m_s2() == 0) return;
  findings.add_count("reachable_states");
  const Excess thrust = measure_thrust(run.settings, to.motion);
  if (step.distance_m.is_certain() || step.speed_m_s.is_certain() || thrust.is_certain()) {
    findings.report(kWriteRules,
                    "{} exceeds the limits by {:.2f} m, {:.2f} m/s and {:.2f} m/s^2 of thrust at "
                    "time {}, after {} s",
                    describe(version), step.distance_m.amount, step.speed_m_s.amount, thrust.amount,
                    to.time, step.seconds);
  }
}

Excess measure_site(const Run& run, const Motion& motion, const v1::LaunchSite& site) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  if (site.body_id() != motion.body_id || motion.is_landed != (site.radius_m() > 0))
    return {kInfinity};
  const Body& body = run.propagator.get_body(motion.body_id);
  // At time 0, body-fixed and inertial axes coincide.
  const StateVector state = run.propagator.locate(motion, 0, 0).state;
  if (!motion.is_landed) {
    const auto limit_m = static_cast<double>(site.max_orbit_altitude_m());
    return {Conic(state, body.mu).get_apoapsis() - body.radius_m - limit_m, limit_m * 1e-6 + 1};
  }
  const double latitude = site.latitude_deg() * std::numbers::pi / 180;
  const double longitude = site.longitude_deg() * std::numbers::pi / 180;
  const Vector direction{std::cos(latitude) * std::cos(longitude),
                         std::cos(latitude) * std::sin(longitude), std::sin(latitude)};
  return {(state.position - direction * body.radius_m).get_length() - site.radius_m(), 1};
}

bool misses_all_sites(const Run& run, const Motion& motion, bool (Excess::*is_missed)() const) {
  const auto& sites = run.settings.launch_sites();
  return !sites.empty() && std::ranges::all_of(sites, [&](const v1::LaunchSite& site) {
    return (measure_site(run, motion, site).*is_missed)();
  });
}

// Whether a write may deserve one refusal code.
class RefusalJudge {
 public:
  RefusalJudge(const Run& run, v1::ErrorCode code, const Read& read)
      : run_(run), is_crash_(code == v1::CRASHED), read_(read) {}

  bool can_refuse_launch(const TimedMotion& state, const v1::FlightPlan* plan) const {
    return (!is_crash_ && (misses_all_sites(run_, state.motion, &Excess::is_possible) ||
                           measure_thrust(run_.settings, state.motion).is_possible())) ||
           can_refuse_legs(state, plan);
  }

  // `state` follows the head of `vessel_id`.
  bool can_refuse_state(uint64_t vessel_id, const TimedMotion& state, const v1::FlightPlan* plan,
                        double offset_m = 0) const {
    if (!is_enabled()) return false;
    const Candidates heads = find_candidates(run_, *run_.find_vessel(vessel_id), read_);
    const auto can_refuse_after = [&](const Version& head) {
      return head.motion == nullptr ||
             (head.stamp <= state.time &&
              can_refuse_step(find_motion_in_effect(head, state.time), state, offset_m));
    };
    return heads.has_gap || std::ranges::any_of(heads.versions, can_refuse_after) ||
           can_refuse_legs(state, plan);
  }

 private:
  bool is_enabled() const {
    return is_crash_ ? run_.settings.are_crashes_final()
                     : run_.settings.max_acceleration_m_s2() > 0;
  }

  // It does not judge the reach of a wreck, or the rule for a change of the central body.
  bool can_refuse_step(const TimedMotion& from, const TimedMotion& to, double offset_m) const {
    if (!is_enabled()) return false;
    const Step step = measure_step(run_, from, to, offset_m);
    if (step.coast.is_ambiguous) return true;
    if (step.coast.is_crashed) return is_crash_ || !run_.settings.are_crashes_final();
    return !is_crash_ &&
           (step.coast.body_id != to.motion.body_id || step.distance_m.is_possible() ||
            step.speed_m_s.is_possible() || measure_thrust(run_.settings, to.motion).is_possible());
  }

  bool can_refuse_legs(TimedMotion state, const v1::FlightPlan* plan) const {
    for (int index = 0; plan != nullptr && index < plan->legs_size(); ++index) {
      const TimedMotion next{to_motion(plan->legs(index).motion()), plan->legs(index).start_time()};
      if (can_refuse_step(std::exchange(state, next), next, 0)) return true;
    }
    return false;
  }

  const Run& run_;
  const bool is_crash_;
  const Read& read_;
};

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
        can_service_role_be(run, version.write->player_id, true, version.write->sent_at,
                            version.write->acknowledged_at)) {
      continue;
    }
    if (is_launch && misses_all_sites(run, *version.motion, &Excess::is_certain))
      findings.report(kWriteRules, "{} is at no launch site", describe(version));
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

bool can_violate_authority(const Run& run, const Outcome& request, v1::ErrorCode code,
                           const Read& read) {
  if (request.player_id == 0 ||
      !can_service_role_be(run, request.player_id, false, request.sent_at, read.received_at)) {
    return false;
  }
  const RefusalJudge judge(run, code, read);
  if (request.is_update) {
    const RecordedUpdate& update = static_cast<const SentUpdate&>(request).content;
    return judge.can_refuse_state(update.vessel_id, {update.motion, update.stamp}, update.plan);
  }
  const v1::Request& content = static_cast<const SentRequest&>(request).content;
  if (content.has_launch()) {
    const v1::NewVessel& vessel = content.launch().vessel();
    return judge.can_refuse_launch({to_motion(vessel.state().motion()), content.launch().stamp()},
                                   &vessel.flight_plan());
  }
  if (!content.has_separate()) return false;
  const v1::Separate& separate = content.separate();
  const auto can_refuse_half = [&](const auto& half, double offset_m) {
    return judge.can_refuse_state(separate.vessel_id(),
                                  {to_motion(half.state().motion()), separate.stamp()},
                                  &half.flight_plan(), offset_m);
  };
  return can_refuse_half(separate, 0) ||
         can_refuse_half(separate.part(), run.settings.dock_distance_m());
}

}  // namespace subspace::checker
