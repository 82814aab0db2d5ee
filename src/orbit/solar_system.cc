#include "orbit/solar_system.h"

#include <algorithm>
#include <limits>
#include <optional>

#include <toml++/toml.h>

#include "orbit/elementary.h"
#include "orbit/elements.h"
#include "orbit/propagation.h"

namespace subspace {
namespace {

constexpr int kFormatVersion = 1;
constexpr size_t kMaxBodyCount = 1024;

Status make_error(std::string_view file_name, const toml::source_region& source,
                  std::string_view cause) {
  return absl::InvalidArgumentError(fmt::format("{}:{}: {}", file_name, source.begin.line, cause));
}

// Reads the keys of one table and keeps the first error, so that the caller checks only once.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string_view file_name)
      : table_(table), file_name_(file_name) {}

  const toml::node* find_key(std::string_view key) {
    known_keys_.push_back(key);
    return table_.get(key);
  }

  double read_number(std::string_view key, double minimum, double maximum,
                     std::optional<double> default_value = std::nullopt) {
    const toml::node* node = find_key(key);
    const std::optional<double> value = node ? node->value<double>() : default_value;
    if (!value) {
      reject_key(key, node ? "must be a number" : "is missing");
    } else if (!(minimum <= *value && *value <= maximum)) {
      reject_key(key, fmt::format("{} is outside the range {} to {}", *value, minimum, maximum));
    }
    return value.value_or(minimum);
  }

  std::string read_name(std::string_view key) {
    const toml::node* node = find_key(key);
    std::string name = node ? node->value_or(std::string()) : std::string();
    if (name.empty()) reject_key(key, node ? "must be a non-empty string" : "is missing");
    return name;
  }

  void reject_key(std::string_view key, std::string_view cause) {
    const toml::node* node = table_.get(key);
    status_.Update(make_error(file_name_, node ? node->source() : table_.source(),
                              fmt::format("{} {}", key, cause)));
  }

  // An unknown key takes precedence, because it is usually the misspelling of a missing one.
  Status get_status() const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys_, key.str()) != known_keys_.end()) continue;
      return make_error(file_name_, node.source(), fmt::format("unknown key {}", key.str()));
    }
    return status_;
  }

 private:
  const toml::table& table_;
  std::string_view file_name_;
  std::vector<std::string_view> known_keys_;
  Status status_;
};

OrbitalElements read_elements(TableReader& reader) {
  return {.semi_major_axis_m = reader.read_number("semi_major_axis_m", 1, kMaxDistanceM / 10),
          .eccentricity = reader.read_number("eccentricity", 0, 0.999, 0),
          .inclination_deg = reader.read_number("inclination_deg", 0, 180, 0),
          .ascending_node_deg = reader.read_number("ascending_node_deg", -360, 360, 0),
          .periapsis_argument_deg = reader.read_number("periapsis_argument_deg", -360, 360, 0),
          .mean_anomaly_deg = reader.read_number("mean_anomaly_deg", -360, 360, 0)};
}

Status read_orbit(TableReader& reader, const SolarSystem& system, Body& body) {
  const std::string parent_name = reader.read_name("parent");
  const Body* parent = system.find_body(parent_name);
  if (parent == nullptr) {
    reader.reject_key("parent", fmt::format("\"{}\" is not an earlier body", parent_name));
  }
  const double sphere_m =
      reader.read_number("sphere_of_influence_m", body.radius_m, kMaxDistanceM / 10);
  const OrbitalElements elements = read_elements(reader);
  SUBSPACE_RETURN_IF_ERROR(reader.get_status());

  const double lowest_m = elements.semi_major_axis_m * (1 - elements.eccentricity) - sphere_m;
  const double highest_m = elements.semi_major_axis_m * (1 + elements.eccentricity) + sphere_m;
  if (lowest_m <= parent->radius_m || highest_m >= parent->sphere_of_influence_m) {
    reader.reject_key(
        "semi_major_axis_m",
        fmt::format(
            "{} puts the sphere of influence {} to {} m from {}, outside the range {} to {}",
            elements.semi_major_axis_m, lowest_m, highest_m, parent->name, parent->radius_m,
            parent->sphere_of_influence_m));
  }
  body.parent = parent->id;
  body.sphere_of_influence_m = sphere_m;
  body.orbit = make_motion(parent->id, UniverseTime(), compute_state(elements, parent->mu));
  return reader.get_status();
}

// `system` holds the bodies that precede this one.
StatusOr<Body> read_body(TableReader reader, const SolarSystem& system) {
  Body body;
  body.id = BodyId(system.get_bodies().size() + 1);
  body.name = reader.read_name("name");
  if (system.find_body(body.name) != nullptr) {
    reader.reject_key("name", fmt::format("\"{}\" is already used", body.name));
  }
  body.radius_m = reader.read_number("radius_m", 1, 1e12);
  // The escape speed at the surface must be a valid speed.
  body.mu = reader.read_number("mu", 1, body.radius_m * kMaxSpeedMS * kMaxSpeedMS / 2);
  const double period_s = reader.read_number("rotation_period_s", -1e12, 1e12, 0);
  if (std::abs(period_s) >= 1 && std::isfinite(period_s)) {
    body.rotation_period_s = period_s;
    body.rotation = Frequency::from_period(period_s);
    body.rotation_rad_s = kTwoPi / period_s;
  } else if (period_s != 0) {
    reader.reject_key("rotation_period_s",
                      fmt::format("{} must be 0, or at least 1 in magnitude", period_s));
  }
  body.sphere_of_influence_m = std::numeric_limits<double>::infinity();
  SUBSPACE_RETURN_IF_ERROR(system.get_bodies().empty() ? reader.get_status()
                                                       : read_orbit(reader, system, body));
  return body;
}

}  // namespace

StatusOr<SolarSystem> SolarSystem::parse_toml(std::string_view text, std::string_view file_name) {
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(file_name, error.source(), error.description());
  }
  TableReader reader(root, file_name);
  reader.read_number("format_version", 1, kFormatVersion, kFormatVersion);
  const toml::node* tables = reader.find_key("body");
  if (!tables || !tables->is_array_of_tables() || tables->as_array()->size() > kMaxBodyCount) {
    reader.reject_key("body", fmt::format("must be 1 to {} [[body]] tables", kMaxBodyCount));
  }
  SUBSPACE_RETURN_IF_ERROR(reader.get_status());

  SolarSystem system;
  for (const toml::node& table : *tables->as_array()) {
    SUBSPACE_ASSIGN_OR_RETURN(Body body, read_body({*table.as_table(), file_name}, system));
    system.bodies_.push_back(std::move(body));
  }
  return system;
}

const Body* SolarSystem::find_body(std::string_view name) const {
  const auto body = std::ranges::find(bodies_, name, &Body::name);
  return body == bodies_.end() ? nullptr : &*body;
}

}  // namespace subspace
