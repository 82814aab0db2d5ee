#pragma once

#include <algorithm>
#include <ostream>
#include <random>
#include <span>
#include <tuple>
#include <vector>

#include "index/index_entry.h"
#include "index/prepared_tube.h"
#include "orbit/elements.h"

// Random tubes and the reference search, shared by the index's tests and its benchmark.

namespace subspace {

inline constexpr Milliseconds kYear = 365 * kDay;

class TubeGenerator {
 public:
  explicit TubeGenerator(uint64_t seed) : random_(seed) {}

  uint64_t draw_integer(uint64_t limit) { return random_() % limit; }
  double draw_uniform(double low, double high) {
    return std::uniform_real_distribution(low, high)(random_);
  }
  double draw_log_uniform(double low, double high) {
    return low * std::pow(high / low, draw_uniform(0, 1));
  }
  Milliseconds draw_duration(Milliseconds low, Milliseconds high) {
    return Milliseconds(std::llround(draw_log_uniform(low.count(), high.count())));
  }

  Vector3 draw_vector(double length) {
    std::normal_distribution<double> normal;
    const Vector3 vector{normal(random_), normal(random_), normal(random_)};
    return vector * (length / norm(vector));
  }

  Motion draw_orbit(BodyId body, UniverseTime epoch, double periapsis_m, double eccentricity,
                    double inclination_deg) {
    const OrbitalElements elements{periapsis_m / (1 - eccentricity),
                                   eccentricity,
                                   inclination_deg,
                                   draw_uniform(0, 360),
                                   draw_uniform(0, 360),
                                   draw_uniform(0, 360)};
    return make_motion(body, epoch, compute_state(elements, system_.get_body(body).mu));
  }

  // Landed, circular, eccentric, suborbital, radial or hyperbolic, up to year 1,000,000.
  Tube draw_query() {
    const Body& body = system_.get_body(std::array{kEarth, kEarth, kMoon, kSun}[draw_integer(4)]);
    const UniverseTime start =
        UniverseTime() + draw_duration(draw_integer(2) ? 1h : 900'000 * kYear, 1'000'000 * kYear);
    const double distance_m = body.radius_m * (1 + draw_log_uniform(0.01, 100));
    const double inclination_deg =
        draw_integer(3) == 0 ? 90. * draw_integer(3) : draw_log_uniform(0.5, 180);
    Motion motion = draw_orbit(body.id, start - draw_duration(1ms, start - UniverseTime()),
                               distance_m, draw_log_uniform(1e-5, 0.99), inclination_deg);
    if (const uint64_t kind = draw_integer(6); kind == 0) {
      motion = make_landed_motion(body.id, start, draw_vector(body.radius_m));
    } else if (kind <= 2) {
      motion = make_motion(body.id, start, {draw_vector(distance_m), draw_velocity()});
    }
    return {draw_thrust(motion),
            draw_log_uniform(1e3, 60e3),
            {start, start + draw_duration(5s, 20min)}};
  }

  // A tube that passes within about twice the radius of `query`, so that it barely hits or misses.
  Tube draw_neighbour(const Tube& query) {
    const Body& body = system_.get_body(query.reference.body);
    const UniverseTime time =
        query.interval.start +
        Milliseconds(draw_integer((query.interval.end - query.interval.start).count()));
    const double radius_m = draw_integer(2) ? 0 : draw_log_uniform(1, 30e3);
    StateVector state = propagate(system_, query.reference, time);
    state.position =
        state.position + draw_vector(draw_uniform(0.5, 2) * (query.radius_m + radius_m));
    state.velocity =
        draw_integer(2) ? state.velocity + draw_velocity() : draw_crossing_velocity(state);
    Motion motion = move_epoch_back(make_motion(body.id, time, state));
    if (draw_integer(8) == 0)
      motion = make_landed_motion(body.id, time, to_body_fixed(body, time, state.position));
    const UniverseTime end = draw_integer(2) ? kEndOfTime : time + draw_duration(1s, 10h);
    return {draw_thrust(motion), radius_m, {time - draw_duration(1s, 1h), end}};
  }

 private:
  Vector3 draw_velocity() {
    return draw_integer(5) == 0 ? Vector3() : draw_vector(draw_log_uniform(0.1, 1e5));
  }

  Vector3 draw_crossing_velocity(const StateVector& state) {
    const Vector3 horizontal = cross(state.position, draw_vector(1));
    return draw_integer(2) ? draw_velocity()
                           : horizontal * (norm(state.velocity) / norm(horizontal));
  }

  Motion draw_thrust(Motion motion) {
    if (draw_integer(4) == 0)
      motion.thrust_um_s2[draw_integer(3)] = static_cast<int32_t>(draw_uniform(-2e8, 2e8));
    return motion;
  }

  // By whole periods, which keeps the position at the original epoch.
  Motion move_epoch_back(Motion motion) {
    const double period_s = Propagator(system_, motion).get_frequency().get_period_s();
    if (period_s == 0) return motion;
    const double turns =
        std::floor(to_seconds(draw_duration(1min, motion.epoch - UniverseTime())) / period_s);
    motion.epoch = motion.epoch - Milliseconds(std::llround(turns * period_s * 1e3));
    return motion;
  }

  const SolarSystem& system_ = SolarSystem::get_built_in();
  std::mt19937_64 random_;
};

inline void PrintTo(const IndexMatch& match, std::ostream* output) {
  *output << fmt::format("vessel {} at {}", match.vessel, match.first_contact);
}

inline std::vector<IndexMatch> sort_matches(std::vector<IndexMatch> matches) {
  std::ranges::sort(matches, {}, [](const IndexMatch& match) {
    return std::tuple(match.vessel, match.interval.start, match.interval.end, match.first_contact);
  });
  return matches;
}

inline std::vector<IndexMatch> scan_entries(std::span<const IndexEntry> entries,
                                            const Tube& query) {
  const SolarSystem& system = SolarSystem::get_built_in();
  PreparedTube prepared(system, query);
  prepared.cache_start_state();
  std::vector<IndexMatch> matches;
  for (const IndexEntry& entry : entries) {
    if (!share_body_and_time(query, entry.tube)) continue;
    if (const auto time = find_first_contact(prepared, PreparedTube(system, entry.tube))) {
      matches.push_back({entry.vessel, entry.tube.interval, *time});
    }
  }
  return sort_matches(std::move(matches));
}

}  // namespace subspace
