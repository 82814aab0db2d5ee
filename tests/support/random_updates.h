#pragma once

#include <limits>
#include <string>

#include "model/version.h"
#include "model/version_difference.h"
#include "support/seeded_random.h"

namespace subspace {

// The same as `value`, near it, far from it, or an extreme.
inline int64_t generate_changed_value(int64_t value, SeededRandom& random) {
  using Limits = std::numeric_limits<int64_t>;
  constexpr int64_t kExtremes[] = {0, -1, 1, Limits::min(), Limits::max()};
  if (random.generate_bool(0.5)) return value;
  if (random.generate_bool(0.3)) return random.choose_element(kExtremes);
  const auto bits = static_cast<int64_t>(random.generate_bits());
  return static_cast<int64_t>(static_cast<uint64_t>(value) + (bits >> random.generate_below(64)));
}

// An update of the vessel of `base`, in which any field may have any value.
inline v1::VesselVersion generate_update(const v1::VesselVersion& base, SeededRandom& random) {
  const auto change_value = [&](int64_t value) { return generate_changed_value(value, random); };
  v1::VesselVersion next;
  next.set_vessel_id(base.vessel_id());
  next.set_sequence(change_value(base.sequence() + 1));
  next.set_stamp(change_value(base.stamp() + random.generate_below(6000)));
  next.set_state_age_ms(change_value(0));

  Motion motion = decode_motion(base.state().motion(), {});
  motion.body = BodyId(static_cast<uint32_t>(change_value(motion.body.value)));
  motion.is_landed ^= random.generate_bool(0.1);
  for (size_t axis = 0; axis < 3; ++axis) {
    motion.position_mm[axis] = change_value(motion.position_mm[axis]);
    motion.velocity_um_s[axis] = change_value(motion.velocity_um_s[axis]);
    motion.thrust_um_s2[axis] = static_cast<int32_t>(change_value(motion.thrust_um_s2[axis]));
  }
  encode_motion(motion, *next.mutable_state()->mutable_motion());
  next.mutable_state()->set_attitude(change_value(base.state().attitude()));

  std::string& payload = *next.mutable_state()->mutable_payload() = base.state().payload();
  if (random.generate_bool(0.2))
    payload.resize(random.generate_below(1 << random.generate_below(12)));
  const double change_probability = random.generate_bool(0.2) ? 0 : random.generate_fraction() / 2;
  for (char& byte : payload) {
    if (random.generate_bool(change_probability)) byte = static_cast<char>(random.generate_bits());
  }
  return next;
}

inline std::string make_difference(const v1::VesselVersion& base, const v1::VesselVersion& next) {
  std::string record(get_max_difference_bytes(next.state().payload().size()), '\0');
  // Throws if the size exceeds the bound.
  return record.erase(
      encode_difference(get_version_fields(base), get_version_fields(next), record.data()));
}

}  // namespace subspace
