#pragma once

#include "subspace/v1/write.pb.h"

namespace subspace {

// Landed on the Earth's equator, so that all such vessels are together at every time.
inline v1::NewVessel make_landed_vessel() {
  v1::NewVessel vessel;
  vessel.set_name("lander");
  v1::Motion& motion = *vessel.mutable_state()->mutable_motion();
  motion.set_body_id(4);
  motion.set_is_landed(true);
  motion.set_x_mm(6'379'000'000);
  return vessel;
}

}  // namespace subspace
