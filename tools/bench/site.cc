#include "bench/site.h"

#include <numbers>

namespace subspace::bench {
namespace {

constexpr double kDegreesPerRadian = 180 / std::numbers::pi;

const Body& get_body(BodyId body) { return SolarSystem::get_built_in().get_body(body); }

Vector3 scale_to_length(const Vector3& vector, double length) {
  return vector * (length / norm(vector));
}

}  // namespace

Site::Site(const Motion& motion)
    : body_(&get_body(motion.body)),
      motion_(motion),
      propagator_(SolarSystem::get_built_in(), motion) {}

Site::Site(BodyId body, const OrbitalElements& elements)
    : Site(make_motion(body, UniverseTime(), compute_state(elements, get_body(body).mu))) {
  elements_ = elements;
}

Site Site::draw_site(const Region& region, Random& random) {
  const Body& body = get_body(region.bodies[random.draw_index(region.bodies.size())]);
  if (region.is_landed()) {
    const double latitude_deg = random.draw_symmetric(60);
    const Vector3 position = get_surface_position(body, latitude_deg, random.draw_symmetric(180));
    return Site(make_landed_motion(body.id, UniverseTime(), position));
  }
  const double periapsis_m =
      body.radius_m + 1e3 * random.draw_uniform(region.periapsis_altitude_km);
  const double eccentricity = random.draw_uniform(region.eccentricity);
  return Site(body.id, {.semi_major_axis_m = periapsis_m / (1 - eccentricity),
                        .eccentricity = eccentricity,
                        .inclination_deg = random.draw_uniform(region.inclination_deg),
                        .ascending_node_deg = random.draw_uniform({0, 360}),
                        .periapsis_argument_deg = random.draw_uniform({0, 360}),
                        .mean_anomaly_deg = random.draw_uniform({0, 360})});
}

Motion Site::make_motion_at(UniverseTime time) const { return make_parked_motion(time, {}, 0); }

Motion Site::make_parked_motion(UniverseTime time, const Vector3& offset,
                                double speed_error_m_s) const {
  if (is_landed()) {
    const Vector3 position = get_state(UniverseTime()).position + offset;
    return make_landed_motion(body_->id, time, scale_to_length(position, body_->radius_m));
  }
  const auto [centre, velocity] = get_state(time);
  const Vector3 position = centre + offset;
  const Vector3 angular_velocity = cross(centre, velocity) * (1 / dot(centre, centre));
  // Equal orbital energy gives an equal period.
  const double speed =
      std::sqrt(dot(velocity, velocity) + 2 * body_->mu * (1 / norm(position) - 1 / norm(centre)));
  const Vector3 direction = velocity + cross(angular_velocity, offset);
  return make_motion(body_->id, time,
                     {position, scale_to_length(direction, speed + speed_error_m_s)});
}

Motion Site::draw_formation_motion(double radius_m, Random& random) const {
  if (is_landed()) {
    const Vector3 tangent = cross(get_state(UniverseTime()).position, random.draw_vector(1));
    const double distance_m = radius_m * std::sqrt(random.draw_fraction());
    return make_parked_motion(UniverseTime(), scale_to_length(tangent, distance_m), 0);
  }
  const double max_angle = radius_m / elements_.semi_major_axis_m;
  OrbitalElements elements = elements_;
  elements.eccentricity += random.draw_fraction() * max_angle / 8;
  elements.inclination_deg += random.draw_symmetric(max_angle / 2) * kDegreesPerRadian;
  elements.mean_anomaly_deg += random.draw_symmetric(max_angle / 2) * kDegreesPerRadian;
  return make_motion(body_->id, UniverseTime(), compute_state(elements, body_->mu));
}

// The site's orbit, rotated about the line from the body's centre to a random point of it.
Motion Site::draw_crossing_motion(Random& random) const {
  const double period_s =
      2 * std::numbers::pi * std::sqrt(std::pow(elements_.semi_major_axis_m, 3) / body_->mu);
  const UniverseTime crossing_time =
      UniverseTime() + to_milliseconds(period_s * random.draw_fraction());
  const Vector3 axis = scale_to_length(get_state(crossing_time).position, 1);
  const double angle = random.draw_uniform({10, 350}) / kDegreesPerRadian;
  const auto rotate_vector = [&](const Vector3& vector) {
    const Vector3 axial = axis * dot(axis, vector);
    return axial + (vector - axial) * std::cos(angle) + cross(axis, vector) * std::sin(angle);
  };
  const StateVector state = get_state(UniverseTime());
  return make_motion(body_->id, UniverseTime(),
                     {rotate_vector(state.position), rotate_vector(state.velocity)});
}

}  // namespace subspace::bench
