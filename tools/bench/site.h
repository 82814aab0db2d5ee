#pragma once

#include "bench/scenario.h"
#include "orbit/elements.h"
#include "orbit/propagation.h"

namespace subspace::bench {

// The orbit or surface point of one station, around which bots fly. The vessels generated for a
// site have its orbital period, so they stay beside it or keep crossing it in every subspace.
class Site {
 public:
  Site(BodyId body, const OrbitalElements& elements);
  static Site draw_site(const Region& region, Random& random);

  const Motion& get_motion() const { return motion_; }
  bool is_landed() const { return motion_.is_landed; }
  StateVector get_state(UniverseTime time) const { return propagator_.get_state(time); }

  // Exactly at the site.
  Motion make_motion_at(UniverseTime time) const;
  // At `offset` from the site, on an orbit with the site's period if `speed_error_m_s` is zero.
  Motion make_parked_motion(UniverseTime time, const Vector3& offset, double speed_error_m_s) const;
  // Stays within about `radius_m` of the site.
  Motion draw_formation_motion(double radius_m, Random& random) const;
  // Passes the site at high speed twice per orbit. Requires !is_landed().
  Motion draw_crossing_motion(Random& random) const;

 private:
  explicit Site(const Motion& motion);

  const Body* body_;
  Motion motion_;
  Propagator propagator_;
  OrbitalElements elements_;
};

}  // namespace subspace::bench
