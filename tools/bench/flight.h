#pragma once

#include "bench/site.h"

namespace subspace::bench {

// In m/s^2. Zero unless `activity` is a burn.
constexpr double get_acceleration(Activity activity) {
  if (activity == Activity::kThrusting) return 5;
  return activity == Activity::kCloseFlying ? 0.3 : 0;
}

// The coasting Motion that continues `motion` from `time`.
Motion advance_motion(Motion motion, UniverseTime time);

// The physics of one piloted ship, which manoeuvres around a site. Each state is the previous one
// propagated with its thrust. Times passed to successive calls must not decrease.
class Flight {
 public:
  // Starts parked near `site`, which must outlive the flight.
  Flight(const Site& site, UniverseTime time, Random random);

  const Site& get_site() const { return *site_; }
  const Motion& get_motion() const { return motion_; }
  // In the format of v1::VesselState.attitude.
  uint64_t draw_attitude();
  // True once drift has taken the ship so far that its view misses much of the site.
  bool has_left_site(UniverseTime time) const;

  // Thrusts at about `acceleration_m_s2`, and brakes as `remaining_s` approaches zero.
  void apply_thrust(UniverseTime time, double acceleration_m_s2, double turn_rate_rad_s,
                    double remaining_s);
  void coast_to(UniverseTime time) { motion_ = advance_motion(motion_, time); }
  // Ends a burn with an impulse that nearly matches the site's orbital period.
  void cut_engine(UniverseTime time);
  // Parks the ship near `site` without flying the transfer.
  void move_to_site(const Site& site, UniverseTime time);

 private:
  StateVector get_state(UniverseTime time) const;
  void park_ship(UniverseTime time, const Vector3& offset);

  const Site* site_;
  Random random_;
  Motion motion_;
  // The centre of the ship's manoeuvres, relative to the site.
  Vector3 home_offset_;
  double heading_rad_;
};

}  // namespace subspace::bench
