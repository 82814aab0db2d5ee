#include "simulation/world.h"

#include "client/requests.h"
#include "model/version.h"
#include "orbit/elements.h"
#include "orbit/frames.h"
#include "orbit/trajectory.h"
#include "simulation/random_choice.h"

namespace subspace {
namespace {

constexpr std::string_view kCoastingPayload = "coasting";

Vector3 generate_vector(SeededRandom& random, double max_component) {
  const auto generate = [&] { return (2 * random.generate_fraction() - 1) * max_component; };
  return {generate(), generate(), generate()};
}

std::vector<Motion> generate_sites(const RunConfig& config, SeededRandom& random) {
  const SolarSystem& system = SolarSystem::get_built_in();
  const auto make_orbit = [&](BodyId id, double altitude_m, double eccentricity) {
    const Body& body = system.get_body(id);
    const OrbitalElements elements{
        .semi_major_axis_m = (body.radius_m + altitude_m) / (1 - eccentricity),
        .eccentricity = eccentricity,
        .inclination_deg = choose_value(random, {0.0, 51.6, 98.0}),
        .mean_anomaly_deg = 360 * random.generate_fraction()};
    return make_motion(id, config.start_time, compute_state(elements, body.mu));
  };
  const Body& moon = system.get_body(kMoon);
  const double boundary_altitude_m = moon.sphere_of_influence_m - moon.radius_m - 30;
  std::vector<Motion> sites = {
      make_orbit(kEarth, 400e3, choose_value(random, {0.0, 0.001, 0.7})),
      make_orbit(kMoon, choose_value(random, {8e3, 100e3, boundary_altitude_m}), 0.0),
      make_landed_motion(kEarth, config.start_time, {system.get_body(kEarth).radius_m, 0, 0})};
  std::ranges::rotate(sites, sites.begin() + choose_value(random, {0, 0, 1, 2}));
  sites.resize(config.site_count);
  return sites;
}

bool is_at_lunar_boundary(const Motion& site) {
  const SolarSystem& system = SolarSystem::get_built_in();
  return site.body == kMoon && norm(propagate(system, site, site.epoch).position) >
                                   system.get_body(kMoon).sphere_of_influence_m / 2;
}

void perturb_velocity(SeededRandom& random, StateVector& state) {
  const double fraction = random.generate_fraction();
  if (fraction < 0.01) {
    state.velocity = state.position * (-choose_value(random, {3e3, 2e5}) / norm(state.position));
  } else if (fraction < 0.02) {
    state.velocity = state.velocity * choose_value(random, {1.5, 200.0});
  } else if (fraction < 0.07) {
    // A crossing: the vessel passes the site a few seconds from now, with no further write.
    const Vector3 relative_velocity = generate_vector(random, 0.8 * norm(state.velocity));
    state.velocity = state.velocity + relative_velocity;
    state.position = state.position - relative_velocity * (8 * random.generate_fraction());
  } else if (fraction < 0.4) {
    state.velocity =
        state.velocity + generate_vector(random, choose_value(random, {1.0, 1.0, 20.0}));
  }
}

}  // namespace

World::World(const RunConfig& config, SeededRandom& random)
    : config_(config),
      random_(random),
      sites_(generate_sites(config, random)),
      plan_probability_(choose_value(random, {0.0, 0.03, 0.3, 0.9})) {}

void World::record_version(const v1::VesselVersion& version) {
  Vessel& vessel = find_or_add_vessel(VesselId(version.vessel_id()));
  if (version.sequence() < vessel.sequence) return;
  vessel.sequence = version.sequence();
  vessel.site_index = find_site(version.state().motion());
  vessel.is_removed = version.write_kind() == v1::WRITE_KIND_REMOVE;
  if (version.has_attributes()) vessel.attributes = version.attributes();
  // An update other than a plan update has no legs.
  if (version.write_kind() == v1::WRITE_KIND_UPDATE ||
      (version.has_attributes() && !version.attributes().has_flight_plan())) {
    vessel.motion = decode_version(version).motion;
    vessel.motion_sequence = version.sequence();
  }
}

void World::record_new_vessel(VesselId id, PlayerId owner, const v1::NewVessel& vessel,
                              std::optional<UniverseTime> stamp) {
  v1::VesselVersion version;
  version.set_write_kind(v1::WRITE_KIND_LAUNCH);
  version.set_stamp(stamp.value_or(UniverseTime()).value);
  version.set_vessel_id(id.value);
  version.set_sequence(1);
  *version.mutable_state() = vessel.state();
  v1::VesselAttributes& attributes = *version.mutable_attributes();
  attributes.set_owner_id(owner.value);
  attributes.set_kind(vessel.kind());
  *attributes.mutable_offers() = vessel.offers();
  // The SDK may have attached a plan to a request without one.
  if (!stamp || !vessel.has_flight_plan() || !vessel.flight_plan().legs().empty())
    *attributes.mutable_flight_plan() = vessel.flight_plan();
  record_version(version);
}

void World::record_vendor_offers(VesselId id,
                                 const google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  *find_or_add_vessel(id).attributes.mutable_vendor_offers() = offers;
}

void World::record_write(const v1::Request& request, const v1::WriteResult& result,
                         PlayerId actor) {
  const VesselId id(request.has_update() ? request.update().vessel_id() : result.vessel_id());
  if (request.has_launch()) {
    const v1::Launch& launch = request.launch();
    return record_new_vessel(id, actor, launch.vessel(), UniverseTime(launch.stamp()));
  }
  if (request.has_separate()) return record_new_vessel(id, actor, request.separate().part());
  if (request.has_split() && !vessels_.contains(id)) {
    Vessel& part = find_or_add_vessel(id);
    part.site_index = get_vessel(VesselId(request.split().vessel_id())).site_index;
    part.attributes.set_owner_id(actor.value);
  }
  if (request.has_merge()) {
    v1::Module& module =
        *find_or_add_vessel(VesselId(request.merge().host_id())).attributes.add_modules();
    module.set_module_id(id.value);
    module.set_owner_id(actor.value);
  }
  if (!vessels_.contains(id) || result.sequence() <= vessels_[id].sequence) return;
  Vessel& vessel = vessels_[id];
  vessel.sequence = result.sequence();
  if (const v1::Update& update = request.update();
      update.has_flight_plan() && update.flight_plan().legs().empty()) {
    vessel.motion = decode_motion(update.state().motion(), UniverseTime(update.stamp()));
    vessel.motion_sequence = result.sequence();
  }
  vessel.is_removed = request.has_remove() || request.has_merge();
  if (request.has_dock()) vessel.attributes.set_host_id(request.dock().host_id());
  if (request.has_undock() || request.has_detach()) vessel.attributes.clear_host_id();
  if (request.has_set_offers()) *vessel.attributes.mutable_offers() = request.set_offers().offers();
  if (request.has_transfer_ownership()) {
    vessel.attributes.set_owner_id(request.transfer_ownership().new_owner_id());
  }
}

const World::Vessel& World::choose_vessel(VesselFilter filter) {
  if (vessels_.empty() || random_.generate_bool(0.005)) return unknown_vessel_;
  std::vector<const Vessel*> candidates;
  for (const auto& [id, vessel] : vessels_) {
    if (!vessel.is_removed && (!filter || filter(vessel))) candidates.push_back(&vessel);
  }
  if (candidates.empty() || random_.generate_bool(0.07))
    return random_.choose_element(vessels_).second;
  return *random_.choose_element(candidates);
}

const World::Vessel& World::get_vessel(VesselId id) const {
  const auto entry = vessels_.find(id);
  return entry == vessels_.end() ? unknown_vessel_ : entry->second;
}

bool World::is_crowded() const {
  const size_t live_count =
      std::ranges::count_if(vessels_, [](const auto& entry) { return !entry.second.is_removed; });
  return live_count >= config_.target_vessel_count;
}

PlayerId World::choose_player() {
  if (random_.generate_bool(0.03)) return get_sleeper();
  return PlayerId(1 + random_.generate_below(config_.player_count));
}

std::string World::choose_event_name() { return fmt::format("event{}", random_.generate_below(2)); }

v1::Channel World::choose_channel() {
  if (random_.generate_bool(0.1)) return make_announcements_channel();
  if (random_.generate_bool(0.15)) return make_channel(choose_player());
  if (random_.generate_bool(0.2))
    return make_channel(GroupId(generate_between(random_, 1, kGroupCount)));
  return make_channel(fmt::format("channel{}", random_.generate_below(2)));
}

v1::Focus World::generate_focus() {
  v1::Focus focus;
  if (random_.generate_bool(0.03)) return focus;
  if (const Motion& site = sites_[choose_site()]; site.is_landed && random_.generate_bool(0.4)) {
    focus.mutable_surface_point()->set_body_id(site.body.value);
    focus.mutable_surface_point()->set_x_mm(site.position_mm[0]);
  } else {
    focus.set_vessel_id(choose_vessel().id.value);
  }
  if (random_.generate_bool(0.3)) focus.set_target_id(choose_vessel().id.value);
  return focus;
}

v1::VesselState World::generate_state(size_t site_index, UniverseTime stamp) {
  Motion motion = sites_[site_index];
  const double spread_m = random_.generate_bool(0.8) ? choose_value(random_, {0.0, 5.0, 50.0})
                                                     : choose_value(random_, {200.0, 2e3, 25e3});
  const Vector3 offset = generate_vector(random_, spread_m);
  if (motion.is_landed) {
    motion.position_mm[1] += static_cast<int64_t>(offset.y * 1e3);
    motion.position_mm[2] += static_cast<int64_t>(offset.z * 1e3);
  } else {
    StateVector state = propagate(SolarSystem::get_built_in(), motion, stamp);
    state.position = state.position + offset;
    perturb_velocity(random_, state);
    // At the edge of the Moon's sphere of influence, neighbours use either frame.
    const BodyId body =
        is_at_lunar_boundary(motion) && random_.generate_bool(0.4) ? kEarth : motion.body;
    motion = make_motion(
        body, stamp,
        convert_to_frame(SolarSystem::get_built_in(), {motion.body, state}, body, stamp));
    if (random_.generate_bool(0.15)) {
      random_.choose_element(motion.thrust_um_s2) = choose_value(random_, {-500'000, 30'000'000});
    }
  }
  v1::VesselState state = make_vessel_state(motion);
  // Unique, so that a version identifies the request that wrote it.
  state.set_attitude(random_.generate_bits());
  // Most payloads differ from each other in one or two blocks, and so are sent as patches.
  std::string payload(random_.generate_bool(0.1) ? random_.generate_below(40) : 100, 'p');
  if (!payload.empty()) payload[random_.generate_below(payload.size())] = 'q';
  state.set_payload(payload);
  return state;
}

std::optional<v1::Update> World::generate_coasting_update(const Vessel& vessel,
                                                          UniverseTime stamp) {
  const SolarSystem& system = SolarSystem::get_built_in();
  Motion motion = vessel.motion;
  if (vessel.sequence == 0 || vessel.motion_sequence != vessel.sequence || stamp < motion.epoch ||
      stamp >= predict_trajectory_end(system, motion).time) {
    return std::nullopt;
  }
  if (!motion.is_landed)
    motion = make_motion(motion.body, stamp, propagate_without_thrust(system, motion, stamp));
  v1::Update update;
  update.set_vessel_id(vessel.id.value);
  update.set_expected_sequence(vessel.sequence);
  update.set_stamp(stamp.value);
  *update.mutable_state() = make_vessel_state(motion);
  update.mutable_state()->set_attitude(random_.generate_bits());
  update.mutable_state()->set_payload(std::string(kCoastingPayload));
  update.mutable_flight_plan();
  return update;
}

bool World::is_coasting_update(const v1::Request& request) {
  return request.update().state().payload() == kCoastingPayload;
}

v1::FlightPlan World::generate_flight_plan(size_t site_index, UniverseTime stamp) {
  std::vector<Motion> legs;
  for (uint64_t count = random_.generate_below(4); count > 0; --count) {
    stamp = stamp + choose_value<Milliseconds>(random_, {1ms, 300ms, 2s, 2s, 6s, 20s, 1h});
    const v1::VesselState state =
        generate_state(random_.generate_bool(0.6) ? site_index : choose_site(), stamp);
    legs.emplace_back(decode_motion(state.motion(), stamp)).thrust_um_s2 = {};
  }
  if (random_.generate_bool(0.02)) std::ranges::reverse(legs);
  return encode_legs(legs);
}

v1::NewVessel World::generate_vessel(size_t site_index, UniverseTime stamp) {
  v1::NewVessel vessel;
  vessel.set_name(generate_name());
  vessel.set_kind(static_cast<v1::VesselKind>(random_.generate_below(v1::VesselKind_ARRAYSIZE)));
  *vessel.mutable_state() = generate_state(site_index, stamp);
  add_flight_plan(site_index, stamp, vessel);
  if (random_.generate_bool(0.5)) vessel.set_definition(generate_definition());
  for (uint32_t good_id = 1; good_id <= kGoodCount; ++good_id) {
    if (random_.generate_bool(0.8))
      *vessel.add_cargo() = make_goods(good_id, generate_between(random_, 1, 20));
  }
  vessel.set_port_count(choose_value(random_, {0, 1, 1, 2, 4}));
  if (random_.generate_bool(0.9)) *vessel.mutable_access() = generate_access();
  if (random_.generate_bool(0.7))
    *vessel.add_offers() = generate_offer(1, vessel.kind() == v1::VESSEL_KIND_STATION);
  return vessel;
}

v1::AccessPolicy World::generate_access() {
  v1::AccessPolicy access;
  *access.mutable_piloting() = generate_grant();
  *access.mutable_docking() = generate_grant();
  *access.mutable_trading() = generate_grant();
  *access.mutable_merging() = generate_grant();
  if (random_.generate_bool(0.6))
    access.set_lead_limit_ms(choose_value(random_, {-1, -1, -1, 0, 2'000}));
  access.set_hides_cargo(random_.generate_bool(0.2));
  access.set_is_unlisted(random_.generate_bool(0.1));
  return access;
}

v1::Offer World::generate_offer(uint32_t offer_id, bool is_station) {
  v1::Offer offer;
  offer.set_offer_id(offer_id);
  for (v1::Goods* goods : {offer.add_gives(), offer.add_takes()}) {
    goods->set_good_id(generate_between(random_, 1, kGoodCount));
    goods->set_quantity(generate_between(random_, 1, 4));
  }
  offer.set_is_standing(random_.generate_bool(is_station ? 0.9 : 0.02));
  if (random_.generate_bool(0.1)) offer.set_player_id(choose_player().value);
  return offer;
}

void World::add_vendor_offers(google::protobuf::RepeatedPtrField<v1::Offer>& offers) {
  for (uint32_t offer_id = random_.generate_below(3); offer_id > 0; --offer_id)
    *offers.Add() = generate_offer(offer_id, true);
}

v1::Pose World::generate_pose() {
  v1::Pose pose;
  pose.set_x_mm(static_cast<int32_t>(random_.generate_bits()));
  pose.set_attitude(random_.generate_bits());
  return pose;
}

std::string World::generate_name() { return fmt::format("name{:x}", random_.generate_bits()); }

// Few distinct contents, so that vessels share definitions.
std::string World::generate_definition() {
  const size_t size = choose_value(random_, {10, 10, 3'000});
  std::string definition(size, static_cast<char>('a' + random_.generate_below(3)));
  return definition;
}

size_t World::find_site(const v1::Motion& motion) const {
  constexpr double kMinLunarDistanceMm = 250e9;
  const bool is_near_moon =
      std::hypot(motion.x_mm(), motion.y_mm(), motion.z_mm()) > kMinLunarDistanceMm;
  const BodyId body = is_near_moon ? kMoon : BodyId(motion.body_id());
  const auto site = std::ranges::find_if(sites_, [&](const Motion& candidate) {
    return candidate.body == body && candidate.is_landed == motion.is_landed();
  });
  return site == sites_.end() ? 0 : site - sites_.begin();
}

World::Vessel& World::find_or_add_vessel(VesselId id) {
  return vessels_.try_emplace(id, Vessel{.id = id}).first->second;
}

v1::Grant World::generate_grant() {
  v1::Grant grant;
  grant.set_everyone(random_.generate_bool(0.8));
  if (random_.generate_bool(0.3)) grant.add_player_ids(choose_player().value);
  if (random_.generate_bool(0.3)) grant.add_group_ids(generate_between(random_, 1, kGroupCount));
  return grant;
}

}  // namespace subspace
