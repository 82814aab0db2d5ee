#include "model/welcome.h"

#include <algorithm>
#include <limits>

#include "model/protocol.h"
#include "model/version.h"
#include "orbit/elementary.h"

namespace subspace {

void append_bodies(const SolarSystem& system, v1::Welcome& welcome) {
  for (const Body& body : system.get_bodies()) {
    v1::Body& message = *welcome.add_bodies();
    message.set_body_id(body.id.value);
    message.set_name(body.name);
    message.set_mu(body.mu);
    message.set_radius_m(body.radius_m);
    message.set_rotation_period_s(body.rotation_period_s);
    if (!body.has_parent()) continue;
    message.set_sphere_of_influence_m(body.sphere_of_influence_m);
    encode_motion(body.orbit, *message.mutable_orbit());
  }
}

std::optional<SolarSystem> decode_bodies(const v1::Welcome& welcome) {
  std::vector<Body> bodies;
  for (const v1::Body& message : welcome.bodies()) {
    const uint32_t parent_id = message.orbit().body_id();
    if (message.body_id() != bodies.size() + 1 || parent_id >= message.body_id() ||
        (parent_id == 0) != bodies.empty()) {
      return std::nullopt;
    }
    const double period_s = message.rotation_period_s();
    bodies.push_back({.id = BodyId(message.body_id()),
                      .name = message.name(),
                      .mu = message.mu(),
                      .radius_m = message.radius_m(),
                      .rotation_period_s = period_s,
                      .rotation = Frequency::from_period(period_s),
                      .rotation_rad_s = period_s == 0 ? 0 : kTwoPi / period_s,
                      .parent = BodyId(parent_id),
                      .orbit = decode_motion(message.orbit(), UniverseTime()),
                      .sphere_of_influence_m = parent_id == 0
                                                   ? std::numeric_limits<double>::infinity()
                                                   : message.sphere_of_influence_m()});
  }
  if (bodies.empty()) return std::nullopt;
  return SolarSystem(std::move(bodies));
}

Duration get_client_keepalive_interval(const v1::Settings& settings) {
  const Milliseconds timeout(std::min(settings.login_timeout_ms(), settings.warp_timeout_ms()));
  return std::min(kClientKeepaliveInterval, timeout / 3);
}

}  // namespace subspace
