#include "model/history_errors.h"

namespace subspace {

v1::Error attribute_error(VesselId vessel, v1::Error error) {
  error.set_vessel_id(vessel.value);
  error.set_message(fmt::format("vessel_id {}: {}", vessel, error.message()));
  return error;
}

v1::Error make_paradox_error(VesselId vessel, UniverseTime newest_stamp, UniverseTime actor_time) {
  v1::Error error = make_error(v1::PARADOX, "a write at time {} is later than the player's time {}",
                               newest_stamp, actor_time);
  error.set_earliest_time(newest_stamp.value);
  return attribute_error(vessel, std::move(error));
}

v1::Error make_overtaken_error(VesselId vessel, UniverseTime newest_stamp, UniverseTime stamp) {
  return attribute_error(
      vessel,
      make_error(v1::STALE, "stamp {} is earlier than the newest stamp {}", stamp, newest_stamp));
}

// The two times travel in fields that a final NOT_FOUND does not have.
v1::Error make_provisional_error(VesselId vessel, UniverseTime stamp, UniverseTime actor_time) {
  v1::Error error = make_error(v1::NOT_FOUND, "no such vessel exists at time {}", stamp);
  error.mutable_current_version()->set_stamp(stamp.value);
  error.set_earliest_time(actor_time.value);
  return attribute_error(vessel, std::move(error));
}

bool is_provisional_error(const v1::Error& error) {
  return error.code() == v1::NOT_FOUND && error.has_current_version();
}

v1::Error finalize_error(v1::Error provisional, const v1::VesselVersion* removal) {
  const VesselId vessel(provisional.vessel_id());
  const UniverseTime stamp(provisional.current_version().stamp());
  const UniverseTime actor_time(provisional.earliest_time());
  if (removal != nullptr) {
    const UniverseTime removal_stamp(removal->stamp());
    if (removal_stamp > actor_time) return make_paradox_error(vessel, removal_stamp, actor_time);
    if (removal_stamp > stamp) {
      v1::Error error = make_overtaken_error(vessel, removal_stamp, stamp);
      *error.mutable_current_version() = *removal;
      return error;
    }
  }
  provisional.clear_current_version();
  provisional.clear_earliest_time();
  return provisional;
}

}  // namespace subspace
