#include "history/heads/trajectory_end_checks.h"

#include "orbit/written_state.h"

namespace subspace {
namespace {

double compute_norm(const std::array<int64_t, 3>& components) {
  const auto [x, y, z] = components;
  return norm({static_cast<double>(x), static_cast<double>(y), static_cast<double>(z)});
}

}  // namespace

// An orbit cannot rise to a radius at which its kinetic energy would be negative.
bool may_escape(const SolarSystem& system, const Motion& motion) {
  const Body& body = system.get_body(motion.body);
  if (motion.is_landed || !body.has_parent()) return false;
  const auto [position, velocity] = get_written_state(motion);
  constexpr double kRoundingMargin = 0.99;
  const double limit_m = body.sphere_of_influence_m * kRoundingMargin;
  // v^2 / 2 - mu / r >= -mu / limit_m, without a root or a division.
  const double left = dot(velocity, velocity) / 2 * limit_m + body.mu;
  const double right = body.mu * limit_m;
  return left * left * dot(position, position) >= right * right;
}

bool has_trajectory_end_before(const SolarSystem& system, const Motion& motion, UniverseTime time) {
  const Body& body = system.get_body(motion.body);
  const double elapsed_s = to_seconds(time - motion.epoch);
  const double surface_gravity = body.mu / (body.radius_m * body.radius_m);
  const double max_distance =
      (compute_norm(motion.velocity_um_s) * 1e-6 + surface_gravity * elapsed_s) * elapsed_s;
  const double radius = compute_norm(motion.position_mm) * 1e-3;
  if (radius - max_distance > body.radius_m && radius + max_distance < body.sphere_of_influence_m) {
    return false;
  }
  return predict_trajectory_end(system, motion).time < time;
}

}  // namespace subspace
