#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "orbit/motion.h"
#include "simulation/run_config.h"
#include "subspace/v1/frame.pb.h"

namespace subspace {

inline constexpr int64_t kGroupCount = 2;
inline constexpr int64_t kGoodCount = 3;

// What all players together have seen. It only aims requests, so that many succeed and many race;
// it may be out of date.
class World {
 public:
  struct Vessel {
    VesselId id;
    uint64_t sequence = 0;
    size_t site_index = 0;
    bool is_removed = false;
    v1::VesselAttributes attributes;
    // That of the version with `motion_sequence`, unless that has a flight plan.
    Motion motion;
    uint64_t motion_sequence = 0;
  };
  struct Removal {
    VesselId vessel;
    // True once it has been acknowledged or refused.
    bool is_decided = false;
  };
  using VesselFilter = Callback<bool(const Vessel&)>;

  World(const RunConfig& config, SeededRandom& random);

  void record_version(const v1::VesselVersion& version);
  void record_new_vessel(VesselId id, PlayerId owner, const v1::NewVessel& vessel,
                         std::optional<UniverseTime> stamp = std::nullopt);
  void record_vendor_offers(VesselId id,
                            const google::protobuf::RepeatedPtrField<v1::Offer>& offers);
  void record_write(const v1::Request& request, const v1::WriteResult& result, PlayerId actor);
  void record_cleanup_floor(UniverseTime floor) {
    cleanup_floor_ = std::max(cleanup_floor_, floor);
  }
  // The latest that an operator was told.
  UniverseTime get_cleanup_floor() const { return cleanup_floor_; }

  // The reference stays valid.
  Removal& record_removal_request(VesselId vessel) {
    return removals_.emplace_back(Removal{vessel});
  }
  const std::deque<Removal>& get_removals() const { return removals_; }

  // Usually a live vessel that passes `filter`; sometimes any, or one that never existed.
  const Vessel& choose_vessel(VesselFilter filter = nullptr);
  const Vessel& get_vessel(VesselId id) const;
  const std::map<VesselId, Vessel>& get_vessels() const { return vessels_; }
  bool is_crowded() const;

  PlayerId choose_player();
  // An account 300 days in the past, which holds the cleanup floor and rarely logs in.
  PlayerId get_sleeper() const { return PlayerId(config_.player_count + 1); }
  size_t choose_site() { return random_.generate_below(sites_.size()); }
  std::string choose_event_name();
  v1::Channel choose_channel();

  v1::Focus generate_focus();
  // Usually within docking range of the site; sometimes far off, burning, falling or escaping.
  v1::VesselState generate_state(size_t site_index, UniverseTime stamp);
  // Continues the vessel's latest version without thrust, so no authority rule may refuse it.
  // Empty if that version's motion is unknown, or has ended by `stamp`.
  std::optional<v1::Update> generate_coasting_update(const Vessel& vessel, UniverseTime stamp);
  static bool is_coasting_update(const v1::Request& request);
  // Sometimes leaves the plan of `write` to the SDK.
  void add_flight_plan(size_t site_index, UniverseTime stamp, auto& write) {
    if (random_.generate_bool(plan_probability_)) {
      *write.mutable_flight_plan() = generate_flight_plan(site_index, stamp);
    } else if (random_.generate_bool(0.5)) {
      write.mutable_flight_plan();
    }
  }
  v1::NewVessel generate_vessel(size_t site_index, UniverseTime stamp);
  v1::AccessPolicy generate_access();
  v1::Offer generate_offer(uint32_t offer_id, bool is_station);
  void add_vendor_offers(google::protobuf::RepeatedPtrField<v1::Offer>& offers);
  v1::Pose generate_pose();
  std::string generate_definition();
  std::string generate_name();

 private:
  size_t find_site(const v1::Motion& motion) const;
  Vessel& find_or_add_vessel(VesselId id);
  v1::Grant generate_grant();
  // Most legs start within seconds, at any site.
  v1::FlightPlan generate_flight_plan(size_t site_index, UniverseTime stamp);

  const RunConfig& config_;
  SeededRandom& random_;
  // Each is an orbit or a surface point. No two have the same body and is_landed.
  std::vector<Motion> sites_;
  double plan_probability_;
  std::map<VesselId, Vessel> vessels_;
  std::deque<Removal> removals_;
  UniverseTime cleanup_floor_;
  const Vessel unknown_vessel_{.id = VesselId(0x1234'0000'0001)};
};

}  // namespace subspace
