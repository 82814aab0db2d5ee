#include "bench/search_actions.h"

namespace subspace::bench {

void search_vessels(Session& session, const Site& site, MonotonicTime time) {
  Random& random = session.get_random();
  const double choice = random.draw_fraction();
  if (choice < 0.4) {
    v1::FindApproaches search;
    search.set_vessel_id(session.get_ship().value);
    search.set_duration_ms(Milliseconds(3h).count());
    search.set_max_distance_m(25'000);
    session.send_request(search, time);
  } else if (choice < 0.8) {
    v1::ListVessels listing;
    listing.set_body_id(site.get_motion().body.value);
    if (choice < 0.6) {
      listing.add_kinds(v1::VESSEL_KIND_STATION);
    } else {
      const double altitude_m = random.draw_uniform({50e3, 1'000e3});
      listing.mutable_periapsis_altitude_m()->set_min(altitude_m);
      listing.mutable_apoapsis_altitude_m()->set_max(altitude_m + 50e3);
    }
    session.send_request(listing, time);
  } else {
    v1::SetAccess request;
    request.set_vessel_id(session.get_ship().value);
    request.mutable_access()->set_hides_cargo(random.draw_fraction() < 0.5);
    request.mutable_access()->set_is_unlisted(random.draw_fraction() < 0.5);
    session.send_request(request, time);
  }
}

}  // namespace subspace::bench
