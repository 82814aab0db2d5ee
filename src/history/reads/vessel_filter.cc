#include "history/reads/vessel_filter.h"

#include "orbit/elementary.h"
#include "orbit/propagation.h"
#include "subspace/v1/view.pb.h"

namespace subspace {

uint8_t make_kind_mask(const google::protobuf::RepeatedField<int>& kinds) {
  uint8_t mask = kinds.empty() ? kAllKindsMask : 0;
  for (const int kind : kinds) mask |= make_kind_mask(kind);
  return mask;
}

VesselFilter::VesselFilter(const v1::ListVessels& listing)
    : kind_mask_(make_kind_mask(listing.kinds())),
      has_bounds_(listing.has_periapsis_altitude_m() || listing.has_apoapsis_altitude_m() ||
                  listing.has_inclination_deg()) {
  const auto read_bounds = [](const v1::Bounds& bounds, Range& range) {
    if (bounds.has_min()) range.min = bounds.min();
    if (bounds.has_max()) range.max = bounds.max();
  };
  read_bounds(listing.periapsis_altitude_m(), periapsis_altitude_m_);
  read_bounds(listing.apoapsis_altitude_m(), apoapsis_altitude_m_);
  const v1::Bounds& inclination = listing.inclination_deg();
  constexpr double kRounding = 1e-15;
  if (inclination.has_min())
    inclination_cosine_.max = make_rotation(inclination.min() / 360).cosine + kRounding;
  if (inclination.has_max())
    inclination_cosine_.min = make_rotation(inclination.max() / 360).cosine - kRounding;
}

EntryFilter VesselFilter::make_entry_filter(const Body& body) const {
  const auto make_radial_range = [&](const Range& altitude_m) {
    return RadialRange{std::max(body.radius_m + altitude_m.min, 0.),
                       std::clamp<double>(body.radius_m + altitude_m.max, 0, kUnbounded)};
  };
  EntryFilter filter{.kind_mask = kind_mask_};
  if (has_bounds_) {
    filter.orbit = {make_radial_range(periapsis_altitude_m_),
                    make_radial_range(apoapsis_altitude_m_), inclination_cosine_.min,
                    inclination_cosine_.max};
  }
  return filter;
}

bool VesselFilter::selects_orbit(const Body& body, const Motion& motion) const {
  if (!has_bounds_) return true;
  if (motion.is_landed) return false;
  const Conic conic = make_conic(body, motion);
  return inclination_cosine_.contains(get_orbit_normal(conic).z) &&
         periapsis_altitude_m_.contains(conic.get_periapsis() - body.radius_m) &&
         apoapsis_altitude_m_.contains(conic.get_apoapsis() - body.radius_m);
}

bool VesselFilter::selects_version(const SolarSystem& system, const Version& version,
                                   UniverseTime time) const {
  if (is_empty()) return true;
  if (version.attributes->is_docked() ||
      (make_kind_mask(version.attributes->get_kind()) & kind_mask_) == 0) {
    return false;
  }
  const std::vector<Tube> tubes = make_tubes(system, version.get_path(), {time, time + 1ms});
  return !tubes.empty() &&
         selects_orbit(system.get_body(tubes[0].reference.body), tubes[0].reference);
}

}  // namespace subspace
