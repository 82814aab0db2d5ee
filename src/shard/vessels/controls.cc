#include "shard/vessels/controls.h"

namespace subspace {

Controls::Controls(RecordSet& records)
    : controls_(records, RecordKind::kControl), pilots_(records, RecordKind::kPilot) {}

PlayerId Controls::find_pilot(VesselId vessel) const {
  const Control* control = controls_.find(vessel);
  return control != nullptr ? control->pilot : PlayerId();
}

void Controls::prefetch_control(VesselId vessel) const { controls_.prefetch_record(vessel); }

const Clock& Controls::get_pilot_clock(PlayerId pilot) const { return pilots_.get(pilot).clock; }

bool Controls::has_controls(PlayerId player) const { return pilots_.find(player) != nullptr; }

std::set<VesselId> Controls::list_vessels(PlayerId pilot) const {
  return has_controls(pilot) ? pilots_.get(pilot).vessels : std::set<VesselId>();
}

void Controls::grant_control(VesselId vessel, const Actor& actor) {
  Control& control = controls_.get_mutable(vessel);
  control = {actor.player, std::max(control.first_login_id, actor.first_login_id)};
  Pilot& pilot = pilots_.get_mutable(actor.player);
  // An existing copy of the clock is at least as new as that of a request that was held back.
  if (pilot.vessels.empty()) pilot.clock = actor.clock;
  pilot.vessels.insert(vessel);
}

void Controls::release_control(VesselId vessel) {
  const PlayerId player = find_pilot(vessel);
  if (player == PlayerId()) return;
  controls_.erase(vessel);
  Pilot& pilot = pilots_.get_mutable(player);
  pilot.vessels.erase(vessel);
  if (pilot.vessels.empty()) pilots_.erase(player);
}

void Controls::release_login(PlayerId player, uint64_t first_login_id) {
  for (const VesselId vessel : list_vessels(player)) {
    if (controls_.get(vessel).first_login_id <= first_login_id) release_control(vessel);
  }
}

void Controls::set_pilot_clock(PlayerId player, const Clock& clock) {
  if (Pilot* pilot = pilots_.find_mutable(player)) pilot->clock = clock;
}

}  // namespace subspace
