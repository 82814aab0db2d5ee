#include "checker/bodies.h"

#include <map>
#include <numbers>
#include <string>

#include <toml++/toml.h>

namespace subspace::checker {
namespace {

double to_radians(double degrees) { return degrees * std::numbers::pi / 180; }

std::vector<Body> make_built_in_bodies() {
  return {
      {0, 1.32712440018e20, 695700000, 2192832},
      {1, 2.2032e13, 2439700, 5067032, 1.12e8, 5.79092e10, 0.205636, 7.005, 48.331, 29.127,
       174.793},
      {1, 3.24859e14, 6051800, -20997153, 6.16e8, 1.0821e11, 0.006777, 3.395, 76.68, 54.923,
       50.377},
      {1, 3.986004418e14, 6371000, 86164, 9.25e8, 1.49598e11, 0.016711, 0, 0, 102.938, 357.527},
      {4, 4.9028e12, 1737400, 2360592, 6.62e7, 3.844e8, 0.0549, 5.145, 125.08, 318.15, 135.27},
      {1, 4.282837e13, 3389500, 88643, 5.77e8, 2.27944e11, 0.093394, 1.85, 49.56, 286.497, 19.39},
      {1, 1.26686534e17, 69911000, 35730, 4.82e10, 7.78341e11, 0.048386, 1.304, 100.474, 274.255,
       19.668},
      {7, 5.959916e12, 1821600, 152854, 7.84e6, 4.218e8, 0.0041, 2.21, 337, 84, 342},
      {7, 3.202739e12, 1560800, 306822, 9.73e6, 6.711e8, 0.0094, 1.79, 333, 89, 171},
      {7, 9.887834e12, 2631200, 618153, 2.43e7, 1.0704e9, 0.0013, 2.21, 343, 192, 318},
      {7, 7.179289e12, 2410300, 1441931, 3.77e7, 1.8827e9, 0.0074, 2.02, 338, 53, 181},
      {1, 3.7931187e16, 58232000, 38018, 5.45e10, 1.42667e12, 0.053862, 2.486, 113.662, 338.936,
       317.355},
      {12, 1.5394e11, 763800, 390373, 3.67e6, 5.271e8, 0.0013, 28.2, 169, 242, 180},
      {12, 8.978138e12, 2574700, 1377648, 4.33e7, 1.22187e9, 0.0288, 27.7, 169, 181, 163},
      {1, 5.793939e15, 25362000, -62064, 5.18e10, 2.87066e12, 0.047257, 0.773, 74.017, 96.937,
       142.284},
      {15, 2.269e11, 788900, 752218, 7.53e6, 4.363e8, 0.0011, 97.8, 168, 284, 25},
      {1, 6.836529e15, 24622000, 57996, 8.67e10, 4.4984e12, 0.00859, 1.77, 131.784, 273.181,
       259.915},
      {17, 1.4276e12, 1353400, -507760, 1.2e7, 3.548e8, 0, 130.3, 216, 0, 352},
  };
}

std::vector<Body> read_bodies(const toml::array& tables) {
  std::vector<Body> bodies;
  std::map<std::string, uint16_t> ids;
  for (const toml::node& node : tables) {
    const toml::node_view table(node);
    const auto get_number = [&](std::string_view key) { return table[key].value_or(0.0); };
    bodies.push_back({ids[table["parent"].value_or("")], get_number("mu"), get_number("radius_m"),
                      get_number("rotation_period_s"), get_number("sphere_of_influence_m"),
                      get_number("semi_major_axis_m"), get_number("eccentricity"),
                      get_number("inclination_deg"), get_number("ascending_node_deg"),
                      get_number("periapsis_argument_deg"), get_number("mean_anomaly_deg")});
    ids[table["name"].value_or("")] = static_cast<uint16_t>(bodies.size());
  }
  return bodies;
}

}  // namespace

StateVector Body::compute_initial_state(double parent_mu) const {
  const double periapsis = semi_major_axis_m * (1 - eccentricity);
  const double speed = std::sqrt(parent_mu * (1 + eccentricity) / periapsis);
  const double mean_motion = std::sqrt(parent_mu / std::pow(semi_major_axis_m, 3));
  const double mean_anomaly =
      to_radians(mean_anomaly_deg - 360 * std::floor(mean_anomaly_deg / 360));
  const StateVector in_plane =
      Conic({{periapsis, 0, 0}, {0, speed, 0}}, parent_mu).propagate(mean_anomaly / mean_motion);
  const auto to_inertial = [&](const Vector& vector) {
    const Vector from_node = rotate_about_z(vector, to_radians(periapsis_argument_deg));
    const double inclination = to_radians(inclination_deg);
    return rotate_about_z(
        {from_node.x, from_node.y * std::cos(inclination), from_node.y * std::sin(inclination)},
        to_radians(ascending_node_deg));
  };
  return {to_inertial(in_plane.position), to_inertial(in_plane.velocity)};
}

StatusOr<std::vector<Body>> parse_bodies(std::string_view bodies_toml) {
  if (bodies_toml.empty()) return make_built_in_bodies();
  try {
    const toml::table document = toml::parse(bodies_toml);
    if (const toml::array* tables = document["body"].as_array()) return read_bodies(*tables);
    return absl::InvalidArgumentError("Settings.bodies_toml has no [[body]] table");
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(std::string("Settings.bodies_toml: ") + error.what());
  }
}

}  // namespace subspace::checker
