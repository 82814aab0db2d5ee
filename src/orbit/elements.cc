#include "orbit/elements.h"

#include "common/check.h"
#include "orbit/conic.h"
#include "orbit/elementary.h"

namespace subspace {
namespace {

Vector3 rotate_from_orbital_plane(const Vector3& vector, const OrbitalElements& elements) {
  const Vector3 from_node =
      rotate_about_z(vector, make_rotation(elements.periapsis_argument_deg / 360));
  const Rotation inclination = make_rotation(elements.inclination_deg / 360);
  return rotate_about_z(
      {from_node.x, from_node.y * inclination.cosine, from_node.y * inclination.sine},
      make_rotation(elements.ascending_node_deg / 360));
}

}  // namespace

StateVector compute_state(const OrbitalElements& elements, double mu) {
  SUBSPACE_CHECK(elements.semi_major_axis_m > 0 && elements.eccentricity <= kMaxEccentricity);
  const double periapsis = elements.semi_major_axis_m * (1 - elements.eccentricity);
  const double periapsis_speed = std::sqrt(mu * (1 + elements.eccentricity) / periapsis);
  const Conic conic(mu, {{periapsis, 0, 0}, {0, periapsis_speed, 0}});
  const double turns = std::fmod(elements.mean_anomaly_deg, 360) / 360;
  const StateVector state = conic.propagate(turns * conic.get_period_s());
  return {rotate_from_orbital_plane(state.position, elements),
          rotate_from_orbital_plane(state.velocity, elements)};
}

}  // namespace subspace
