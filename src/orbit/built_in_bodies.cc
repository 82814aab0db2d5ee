#include "orbit/solar_system.h"

namespace subspace {
namespace {

// Rounded values for a game, not an ephemeris. Stored histories depend on every number and on the
// order of the bodies. docs/orbits.md repeats the table.
constexpr std::string_view kBuiltInToml = R"(format_version = 1

[[body]]
name = "Sun"
mu = 1.32712440018e20
radius_m = 695700000
rotation_period_s = 2192832

[[body]]
name = "Mercury"
mu = 2.2032e13
radius_m = 2439700
rotation_period_s = 5067032
parent = "Sun"
sphere_of_influence_m = 1.12e8
semi_major_axis_m = 5.79092e10
eccentricity = 0.205636
inclination_deg = 7.005
ascending_node_deg = 48.331
periapsis_argument_deg = 29.127
mean_anomaly_deg = 174.793

[[body]]
name = "Venus"
mu = 3.24859e14
radius_m = 6051800
rotation_period_s = -20997153
parent = "Sun"
sphere_of_influence_m = 6.16e8
semi_major_axis_m = 1.0821e11
eccentricity = 0.006777
inclination_deg = 3.395
ascending_node_deg = 76.68
periapsis_argument_deg = 54.923
mean_anomaly_deg = 50.377

[[body]]
name = "Earth"
mu = 3.986004418e14
radius_m = 6371000
rotation_period_s = 86164
parent = "Sun"
sphere_of_influence_m = 9.25e8
semi_major_axis_m = 1.49598e11
eccentricity = 0.016711
inclination_deg = 0
ascending_node_deg = 0
periapsis_argument_deg = 102.938
mean_anomaly_deg = 357.527

[[body]]
name = "Moon"
mu = 4.9028e12
radius_m = 1737400
rotation_period_s = 2360592
parent = "Earth"
sphere_of_influence_m = 6.62e7
semi_major_axis_m = 3.844e8
eccentricity = 0.0549
inclination_deg = 5.145
ascending_node_deg = 125.08
periapsis_argument_deg = 318.15
mean_anomaly_deg = 135.27

[[body]]
name = "Mars"
mu = 4.282837e13
radius_m = 3389500
rotation_period_s = 88643
parent = "Sun"
sphere_of_influence_m = 5.77e8
semi_major_axis_m = 2.27944e11
eccentricity = 0.093394
inclination_deg = 1.85
ascending_node_deg = 49.56
periapsis_argument_deg = 286.497
mean_anomaly_deg = 19.39

[[body]]
name = "Jupiter"
mu = 1.26686534e17
radius_m = 69911000
rotation_period_s = 35730
parent = "Sun"
sphere_of_influence_m = 4.82e10
semi_major_axis_m = 7.78341e11
eccentricity = 0.048386
inclination_deg = 1.304
ascending_node_deg = 100.474
periapsis_argument_deg = 274.255
mean_anomaly_deg = 19.668

[[body]]
name = "Io"
mu = 5.959916e12
radius_m = 1821600
rotation_period_s = 152854
parent = "Jupiter"
sphere_of_influence_m = 7.84e6
semi_major_axis_m = 4.218e8
eccentricity = 0.0041
inclination_deg = 2.21
ascending_node_deg = 337
periapsis_argument_deg = 84
mean_anomaly_deg = 342

[[body]]
name = "Europa"
mu = 3.202739e12
radius_m = 1560800
rotation_period_s = 306822
parent = "Jupiter"
sphere_of_influence_m = 9.73e6
semi_major_axis_m = 6.711e8
eccentricity = 0.0094
inclination_deg = 1.79
ascending_node_deg = 333
periapsis_argument_deg = 89
mean_anomaly_deg = 171

[[body]]
name = "Ganymede"
mu = 9.887834e12
radius_m = 2631200
rotation_period_s = 618153
parent = "Jupiter"
sphere_of_influence_m = 2.43e7
semi_major_axis_m = 1.0704e9
eccentricity = 0.0013
inclination_deg = 2.21
ascending_node_deg = 343
periapsis_argument_deg = 192
mean_anomaly_deg = 318

[[body]]
name = "Callisto"
mu = 7.179289e12
radius_m = 2410300
rotation_period_s = 1441931
parent = "Jupiter"
sphere_of_influence_m = 3.77e7
semi_major_axis_m = 1.8827e9
eccentricity = 0.0074
inclination_deg = 2.02
ascending_node_deg = 338
periapsis_argument_deg = 53
mean_anomaly_deg = 181

[[body]]
name = "Saturn"
mu = 3.7931187e16
radius_m = 58232000
rotation_period_s = 38018
parent = "Sun"
sphere_of_influence_m = 5.45e10
semi_major_axis_m = 1.42667e12
eccentricity = 0.053862
inclination_deg = 2.486
ascending_node_deg = 113.662
periapsis_argument_deg = 338.936
mean_anomaly_deg = 317.355

[[body]]
name = "Rhea"
mu = 1.5394e11
radius_m = 763800
rotation_period_s = 390373
parent = "Saturn"
sphere_of_influence_m = 3.67e6
semi_major_axis_m = 5.271e8
eccentricity = 0.0013
inclination_deg = 28.2
ascending_node_deg = 169
periapsis_argument_deg = 242
mean_anomaly_deg = 180

[[body]]
name = "Titan"
mu = 8.978138e12
radius_m = 2574700
rotation_period_s = 1377648
parent = "Saturn"
sphere_of_influence_m = 4.33e7
semi_major_axis_m = 1.22187e9
eccentricity = 0.0288
inclination_deg = 27.7
ascending_node_deg = 169
periapsis_argument_deg = 181
mean_anomaly_deg = 163

[[body]]
name = "Uranus"
mu = 5.793939e15
radius_m = 25362000
rotation_period_s = -62064
parent = "Sun"
sphere_of_influence_m = 5.18e10
semi_major_axis_m = 2.87066e12
eccentricity = 0.047257
inclination_deg = 0.773
ascending_node_deg = 74.017
periapsis_argument_deg = 96.937
mean_anomaly_deg = 142.284

[[body]]
name = "Titania"
mu = 2.269e11
radius_m = 788900
rotation_period_s = 752218
parent = "Uranus"
sphere_of_influence_m = 7.53e6
semi_major_axis_m = 4.363e8
eccentricity = 0.0011
inclination_deg = 97.8
ascending_node_deg = 168
periapsis_argument_deg = 284
mean_anomaly_deg = 25

[[body]]
name = "Neptune"
mu = 6.836529e15
radius_m = 24622000
rotation_period_s = 57996
parent = "Sun"
sphere_of_influence_m = 8.67e10
semi_major_axis_m = 4.4984e12
eccentricity = 0.00859
inclination_deg = 1.77
ascending_node_deg = 131.784
periapsis_argument_deg = 273.181
mean_anomaly_deg = 259.915

[[body]]
name = "Triton"
mu = 1.4276e12
radius_m = 1353400
rotation_period_s = -507760
parent = "Neptune"
sphere_of_influence_m = 1.2e7
semi_major_axis_m = 3.548e8
eccentricity = 0
inclination_deg = 130.3
ascending_node_deg = 216
periapsis_argument_deg = 0
mean_anomaly_deg = 352
)";

}  // namespace

std::string_view SolarSystem::get_built_in_toml() { return kBuiltInToml; }

const SolarSystem& SolarSystem::get_built_in() {
  static const SolarSystem system = parse_toml(get_built_in_toml(), "built-in").value();
  return system;
}

}  // namespace subspace
