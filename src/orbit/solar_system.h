#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/check.h"
#include "common/ids.h"
#include "common/status.h"
#include "orbit/frequency.h"
#include "orbit/motion.h"

namespace subspace {

// Ids in the built-in system.
inline constexpr BodyId kSun{1};
inline constexpr BodyId kEarth{4};
inline constexpr BodyId kMoon{5};

struct Body {
  bool has_parent() const { return parent != BodyId(); }

  BodyId id;
  std::string name;
  double mu = 0;  // m^3/s^2
  double radius_m = 0;
  // About +z. The body-fixed and inertial axes coincide at universe time 0.
  double rotation_period_s = 0;
  Frequency rotation;
  double rotation_rad_s = 0;
  // The root has no parent, no orbit and an infinite sphere of influence.
  BodyId parent;
  Motion orbit;
  double sphere_of_influence_m = 0;
};

// The bodies of a universe; see docs/orbits.md. Immutable, so any thread may use it.
class SolarSystem {
 public:
  // `bodies` is what get_bodies() of another system has returned.
  explicit SolarSystem(std::vector<Body> bodies) : bodies_(std::move(bodies)) {}

  // The Sun, the planets and the main moons.
  static const SolarSystem& get_built_in();
  static std::string_view get_built_in_toml();

  // Errors start with "<file_name>:<line>: ".
  static StatusOr<SolarSystem> parse_toml(std::string_view text, std::string_view file_name);

  // Ids count from 1 in this order, and a parent precedes its children.
  std::span<const Body> get_bodies() const { return bodies_; }

  // Both return null if there is no such body.
  const Body* find_body(std::string_view name) const;
  const Body* find_body(BodyId id) const {
    return id.value - 1 < bodies_.size() ? &bodies_[id.value - 1] : nullptr;
  }

  const Body& get_body(BodyId id) const {
    const Body* body = find_body(id);
    SUBSPACE_CHECK(body != nullptr);
    return *body;
  }

 private:
  SolarSystem() = default;

  std::vector<Body> bodies_;
};

}  // namespace subspace
