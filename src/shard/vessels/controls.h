#pragma once

#include <set>

#include "shard/records/record_map.h"
#include "shard/vessels/vessel_rules.h"

namespace subspace {

// Who pilots the vessels of this shard. A pilot may belong to any shard, which keeps the copy of
// their clock here up to date.
class Controls {
 public:
  explicit Controls(RecordSet& records);

  // Zero if the vessel has no pilot.
  PlayerId find_pilot(VesselId vessel) const;
  void prefetch_control(VesselId vessel) const;
  const Clock& get_pilot_clock(PlayerId pilot) const;
  bool has_controls(PlayerId player) const;
  std::set<VesselId> list_vessels(PlayerId pilot) const;
  size_t get_piloted_vessel_count() const { return controls_.get_size(); }

  // `vessel` has no other pilot.
  void grant_control(VesselId vessel, const Actor& actor);
  void release_control(VesselId vessel);
  // Spares controls that a later login of the player has gained.
  void release_login(PlayerId player, uint64_t first_login_id);
  void set_pilot_clock(PlayerId player, const Clock& clock);

 private:
  struct Control {
    PlayerId pilot;
    uint64_t first_login_id = 0;
  };
  struct Pilot {
    Clock clock;
    std::set<VesselId> vessels;
  };

  RecordMap<VesselId, Control> controls_;
  RecordMap<PlayerId, Pilot> pilots_;
};

}  // namespace subspace
