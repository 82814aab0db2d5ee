#include "checker/privacy_check.h"

#include <algorithm>

namespace subspace::checker {

bool is_stranger(uint64_t player_id, const v1::VesselAttributes& attributes) {
  return player_id != 0 && player_id != attributes.owner_id() &&
         std::ranges::count(attributes.access().piloting().player_ids(), player_id) == 0;
}

uint32_t get_visible_attributes_hash(const Vessel& vessel, const Version& version,
                                     uint64_t player_id) {
  if (version.attributes_hash == 0) return 0;
  // An update after a gap has no message, but its hash shows whose attributes it repeats.
  const Version* whole = &version;
  while (whole != vessel.versions.data() && (whole->message == nullptr || !whole->is_retained))
    --whole;
  if (whole->message == nullptr || whole->attributes_hash != version.attributes_hash)
    return version.attributes_hash;
  const v1::VesselAttributes& attributes = whole->message->attributes();
  if (!attributes.access().hides_cargo() || !is_stranger(player_id, attributes))
    return version.attributes_hash;
  v1::VesselAttributes redacted = attributes;
  redacted.clear_cargo();
  return hash_attributes(redacted);
}

}  // namespace subspace::checker
