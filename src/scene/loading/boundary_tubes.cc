#include "scene/loading/boundary_tubes.h"

#include <algorithm>
#include <cmath>

#include "orbit/frames.h"

namespace subspace {
namespace {

// Of a sphere's radius. It covers pilots who write their capture late or early.
constexpr double kBoundaryFraction = 0.1;
// The two orbits diverge steadily from their common state, so a few samples find the maximum.
constexpr int kSampleIntervalCount = 8;
constexpr double kDeviationMargin = 1.25;
// Only an orbit through the interior of a body diverges further within a scene's window.
constexpr double kMaxDeviationM = 100e3;

StateVector locate_centre(const SolarSystem& system, const Tube& scene, BodyId body,
                          UniverseTime time) {
  const Location centre{scene.reference.body, propagate(system, scene.reference, time)};
  return convert_to_frame(system, centre, body, time);
}

double estimate_deviation(const SolarSystem& system, const Tube& scene, const Motion& reference) {
  const auto [start, end] = scene.interval;
  double deviation_m = 0;
  for (int index = 0; index <= kSampleIntervalCount; ++index) {
    const UniverseTime time = start + (end - start) * index / kSampleIntervalCount;
    const Vector3 centre = locate_centre(system, scene, reference.body, time).position;
    deviation_m = std::max(deviation_m, norm(propagate(system, reference, time).position - centre));
  }
  return std::min(kMaxDeviationM, kDeviationMargin * deviation_m + kContactToleranceM);
}

}  // namespace

std::vector<Tube> make_boundary_tubes(const SolarSystem& system, const Tube& scene) {
  const Body& central_body = system.get_body(scene.reference.body);
  const UniverseTime middle =
      scene.interval.start + (scene.interval.end - scene.interval.start) / 2;
  const double half_window_s = to_seconds(scene.interval.end - middle);
  const double max_gravity = central_body.mu / (central_body.radius_m * central_body.radius_m);

  std::vector<Tube> tubes;
  for (const Body& body : system.get_bodies()) {
    const bool is_child = body.parent == central_body.id;
    if (!is_child && (body.id != central_body.id || !body.has_parent())) continue;
    const auto [position, velocity] = locate_centre(system, scene, body.id, middle);
    const double reach_m = kBoundaryFraction * body.sphere_of_influence_m + scene.radius_m +
                           (norm(velocity) + max_gravity * half_window_s) * half_window_s;
    if (std::abs(norm(position) - body.sphere_of_influence_m) > reach_m) continue;

    const BodyId frame = is_child ? body.id : body.parent;
    const Motion reference =
        make_motion(frame, middle, locate_centre(system, scene, frame, middle));
    // No orbit passes through the centre of its body.
    if (reference.position_mm == Motion().position_mm) continue;
    tubes.push_back({reference, estimate_deviation(system, scene, reference), scene.interval});
  }
  return tubes;
}

}  // namespace subspace
