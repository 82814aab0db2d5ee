#include "view/held_version.h"

#include "model/version.h"
#include "subspace/internal/feed.pb.h"

namespace subspace {

MotionSample HeldVersion::get_sample(const SolarSystem& system, UniverseTime time) const {
  if (!trajectory) trajectory.emplace(system, motion);
  return sample_motion(motion, *trajectory, time);
}

const std::vector<VesselId>& HeldVersion::get_visitors() const {
  if (visitors.empty() && attributes->has_visitors()) {
    const v1::VesselAttributes decoded = attributes->decode();
    for (const auto& port : decoded.occupied_ports()) visitors.emplace_back(port.visitor_id());
  }
  return visitors;
}

bool have_equal_attributes(const HeldVersionPtr& first, const HeldVersionPtr& second) {
  return first && second &&
         (first->attributes == second->attributes ||
          first->attributes->get_encoded() == second->attributes->get_encoded());
}

bool reveals_pair_write(const HeldVersionPtr& previous, const HeldVersionPtr& next) {
  if (next->has_partner) return true;
  if (next->pair_time == ClusterTime()) return false;
  // One entry may decide several writes, which then have the same pair time.
  return !have_equal_attributes(previous, next) || previous->pair_time != next->pair_time;
}

HeldVersionPtr VersionDecoder::decode(const internal::EncodedVersion& message,
                                      const AttributesPtr& known_attributes) {
  if (!scratch_.ParseFromString(message.version())) return nullptr;
  const UniverseTime stamp(scratch_.stamp());
  const bool are_attributes_known =
      known_attributes && known_attributes->get_encoded() == message.attributes();
  auto version = std::make_shared<const HeldVersion>(HeldVersion{
      .vessel = VesselId(scratch_.vessel_id()),
      .sequence = scratch_.sequence(),
      .stamp = stamp,
      .pair_time = ClusterTime(message.pair_time()),
      .is_event = scratch_.write_kind() != v1::WRITE_KIND_UPDATE,
      .is_removal = scratch_.write_kind() == v1::WRITE_KIND_REMOVE,
      .has_partner = scratch_.partner_id() != 0,
      .attributes =
          are_attributes_known ? known_attributes : Attributes::parse(message.attributes()),
      .encoded = message.version(),
      .motion =
          decode_motion(scratch_.state().motion(), stamp - Milliseconds(scratch_.state_age_ms()))});
  return version->attributes && system_.find_body(version->motion.body) ? version : nullptr;
}

}  // namespace subspace
