#include "bench/vessels.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "client/requests.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kVesselStream = uint64_t{1} << 32;
constexpr uint64_t kFirstFlightStream = uint64_t{2} << 32;
constexpr uint64_t kFirstContentStream = uint64_t{5} << 32;
constexpr size_t kLargeDefinitionBytes = 1'000'000;
constexpr double kFormationRadiusM = 20'000;
constexpr double kMaxFormationSize = 400;
constexpr double kMaxLaunchOffsetM = 2000;
constexpr double kMaxSeparationSpeedUmS = 5e6;
constexpr uint32_t kStationPortCount = 64;
constexpr uint32_t kSoldGoodId = 1;
constexpr uint32_t kPaymentGoodId = 2;
constexpr uint64_t kStationStock = 1'000'000'000;

// Two random bits per byte.
std::string draw_bytes(size_t size, Random& random) {
  std::string bytes(size, '\0');
  for (size_t offset = 0; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = (random.draw_bits() & 0x0303030303030303) | 0x3030303030303030;
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), size - offset));
  }
  return bytes;
}

// Like the parts of a craft file: a block of random values, then text that is the same in each.
std::string draw_definition_bytes(size_t size, Random& random) {
  constexpr size_t kRandomBytes = 64;
  constexpr size_t kBlockBytes = 8 * kRandomBytes;
  constexpr std::string_view kText = "part { mass, drag, stage, fuel }";
  std::string bytes(size + kBlockBytes, '\0');
  for (size_t offset = 0; offset < size;) {
    if (offset % kBlockBytes < kRandomBytes) {
      const uint64_t word = random.draw_bits();
      std::memcpy(&bytes[offset], &word, sizeof(word));
      offset += sizeof(word);
    } else {
      offset += kText.copy(&bytes[offset], kText.size());
    }
  }
  bytes.resize(size);
  return bytes;
}

Motion add_random_impulse(Motion motion, Random& random) {
  if (motion.is_landed) return motion;
  for (int64_t& component : motion.velocity_um_s) {
    component += static_cast<int64_t>(random.draw_symmetric(kMaxSeparationSpeedUmS));
  }
  return motion;
}

v1::Offer make_station_offer() {
  v1::Offer offer;
  offer.set_offer_id(1);
  offer.set_is_standing(true);
  *offer.add_gives() = make_goods(kSoldGoodId, 1);
  *offer.add_takes() = make_goods(kPaymentGoodId, 1);
  return offer;
}

bool has_action(const Scenario& scenario, Action action) {
  return std::ranges::any_of(
      scenario.cohorts, [&](const Cohort& cohort) { return cohort.actions_per_hour[action] > 0; });
}

void equip_station(const Scenario& scenario, v1::ImportedVessel& imported) {
  v1::NewVessel& station = *imported.mutable_vessel();
  if (has_action(scenario, Action::kPurchase)) *imported.add_vendor_offers() = make_station_offer();
  if (has_action(scenario, Action::kAttachModule))
    station.mutable_access()->mutable_merging()->set_everyone(true);
  station.set_port_count(kStationPortCount);
  *station.add_cargo() = make_goods(kSoldGoodId, kStationStock);
  *station.add_offers() = make_station_offer();
  station.mutable_access()->mutable_docking()->set_everyone(true);
  station.mutable_access()->mutable_trading()->set_everyone(true);
  station.mutable_access()->set_lead_limit_ms(-1);
}

// What every part computes of every vessel. Only one part draws the vessel's contents.
struct VesselOutline {
  v1::VesselKind kind = v1::VESSEL_KIND_SHIP;
  Motion motion;
  PlayerId owner;
  UniverseTime stamp;
  // Empty for a random one.
  std::string_view name;
};

class VesselGenerator {
 public:
  VesselGenerator(const Plan& plan, ImportPart part,
                  const std::function<void(v1::ImportedVessel)>& on_vessel)
      : plan_(plan),
        part_(part),
        universe_(plan.scenario.universe),
        regions_(plan.scenario.regions),
        on_vessel_(on_vessel),
        random_(plan.seed, kVesselStream),
        region_sites_(regions_.size()) {
    double share_sum = 0;
    for (const Region& region : regions_) share_sum += region.share;
    for (const Region& region : regions_) {
      shares_.push_back(region.share);
      quotas_.push_back(std::lround(universe_.vessel_count * region.share / share_sum));
    }
    for (size_t index = 0; index < plan.sites.size(); ++index) {
      region_sites_[plan.site_region_indexes[index]].push_back(&plan.sites[index]);
    }
  }

  void generate_all() {
    for (size_t index = 0; index < plan_.sites.size(); ++index) {
      add_vessel({v1::VESSEL_KIND_STATION, plan_.sites[index].get_motion()},
                 plan_.site_region_indexes[index]);
    }
    for (size_t index = 0; index < plan_.accounts.size(); ++index) generate_ship(index);
    for (size_t index = 0; index < plan_.accounts.size(); ++index) generate_owned_vessels(index);
    for (size_t index = 0; index < plan_.sites.size(); ++index) generate_formation(index);
    for (size_t index = 0; index < regions_.size(); ++index) fill_region(index);
    for (const CatalogEntry& entry : plan_.catalog) {
      emit_vessel({.motion = entry.motion, .name = entry.name});
    }
  }

 private:
  // Ships of offline accounts would crowd the sites.
  void generate_ship(size_t account_index) {
    if (account_index >= plan_.bots.size())
      return add_distant_vessel(v1::VESSEL_KIND_SHIP, account_index);
    const BotPlan& bot = plan_.bots[account_index];
    const Motion motion = make_initial_flight(plan_, bot).get_motion();
    add_vessel({v1::VESSEL_KIND_SHIP, motion, plan_.get_player_id(account_index), motion.epoch},
               plan_.site_region_indexes[bot.site_index]);
  }

  void generate_owned_vessels(size_t account_index) {
    const BotPlan& bot = plan_.bots[plan_.accounts[account_index].bot_index];
    const Cohort& cohort = plan_.scenario.cohorts[bot.cohort_index];
    for (uint32_t index = 0; index < cohort.owned_vessel_count; ++index) {
      add_distant_vessel(v1::VESSEL_KIND_DEBRIS, account_index);
    }
  }

  void add_distant_vessel(v1::VesselKind kind, size_t account_index) {
    const size_t region_index = random_.draw_weighted_index(shares_);
    add_vessel({kind, draw_background_motion(region_index), plan_.get_player_id(account_index)},
               region_index);
  }

  // Sizes are log-logistic. Low-discrepancy quantiles give a few sites the percentiles of many.
  void generate_formation(size_t site_index) {
    const Site& site = plan_.sites[site_index];
    if (site.is_landed()) return;
    const double quantile = std::fmod(static_cast<double>(site_index + 1) * std::numbers::phi, 1);
    const double exponent =
        std::log(universe_.formation_size_p90 / universe_.formation_size_median) / std::log(9);
    const double size =
        universe_.formation_size_median * std::pow(quantile / (1 - quantile), exponent);
    for (int64_t count = std::lround(std::min(size, kMaxFormationSize)); count > 0; --count) {
      emit_background_vessel(site.draw_formation_motion(kFormationRadiusM, random_),
                             plan_.site_region_indexes[site_index]);
    }
  }

  void fill_region(size_t region_index) {
    const std::vector<const Site*>& sites = region_sites_[region_index];
    const size_t crossing_count = sites.size() * regions_[region_index].crossing_vessels_per_site;
    for (size_t index = 0; quotas_[region_index] > 0; ++index) {
      const Site& site = *sites[index % sites.size()];
      const bool is_crossing = index < crossing_count && !site.is_landed();
      emit_background_vessel(
          is_crossing ? site.draw_crossing_motion(random_) : draw_background_motion(region_index),
          region_index);
    }
  }

  Motion draw_background_motion(size_t region_index) {
    const Region& region = regions_[region_index];
    if (!region.is_landed()) return Site::draw_site(region, random_).get_motion();
    const std::vector<const Site*>& sites = region_sites_[region_index];
    const Site& site = *sites[random_.draw_index(sites.size())];
    return site.draw_formation_motion(1e3 * region.launch_site_radius_km, random_);
  }

  void emit_background_vessel(const Motion& motion, size_t region_index) {
    const double missing_debris_count =
        universe_.debris_share * universe_.vessel_count - debris_count_;
    const bool is_debris = random_.draw_bernoulli(
        missing_debris_count /
        std::max(universe_.vessel_count - static_cast<double>(vessel_count_), 1.0));
    add_vessel({is_debris ? v1::VESSEL_KIND_DEBRIS : v1::VESSEL_KIND_SHIP, motion,
                plan_.get_player_id(random_.draw_index(plan_.get_account_count()))},
               region_index);
  }

  void add_vessel(const VesselOutline& outline, size_t region_index) {
    --quotas_[region_index];
    if (outline.kind == v1::VESSEL_KIND_DEBRIS) ++debris_count_;
    emit_vessel(outline);
  }

  void emit_vessel(const VesselOutline& outline) {
    const size_t index = vessel_count_++;
    if (!is_imported_by(plan_, part_, index)) return;
    Random random(plan_.seed, kFirstContentStream + index);
    v1::ImportedVessel imported;
    imported.set_owner_id(outline.owner.value);
    imported.set_stamp(outline.stamp.value);
    v1::NewVessel& vessel = *imported.mutable_vessel();
    vessel = draw_vessel(universe_, outline.kind, outline.motion, random);
    if (!outline.name.empty()) vessel.set_name(std::string(outline.name));
    const bool is_station = outline.kind == v1::VESSEL_KIND_STATION;
    if (is_station) equip_station(plan_.scenario, imported);
    const bool is_large = index < universe_.large_station_count ||
                          (universe_.is_hot_station_large && index == plan_.get_hot_site_index());
    if (is_station && is_large) {
      vessel.set_definition(draw_definition_bytes(kLargeDefinitionBytes, random));
    } else if (outline.kind != v1::VESSEL_KIND_DEBRIS ||
               random.draw_bernoulli(universe_.debris_definition_share)) {
      vessel.set_definition(draw_definition(universe_, random));
    }
    on_vessel_(std::move(imported));
  }

  const Plan& plan_;
  ImportPart part_;
  const UniverseSpec& universe_;
  const std::vector<Region>& regions_;
  const std::function<void(v1::ImportedVessel)>& on_vessel_;
  Random random_;
  // These three are indexed by region.
  std::vector<std::vector<const Site*>> region_sites_;
  std::vector<double> shares_;
  std::vector<int64_t> quotas_;
  size_t vessel_count_ = 0;
  double debris_count_ = 0;
};

}  // namespace

bool is_imported_by(const Plan& plan, ImportPart part, size_t vessel_index) {
  if (vessel_index / plan.part.count % part.count != part.index) return false;
  if (vessel_index < plan.sites.size()) return plan.is_local_site(vessel_index);
  const size_t ship_index = vessel_index - plan.sites.size();
  if (ship_index >= plan.accounts.size() + plan.owned_vessel_count)
    return vessel_index % plan.part.count + 1 == plan.part.number;
  const AccountPlan& account =
      ship_index < plan.accounts.size()
          ? plan.accounts[ship_index]
          : *std::prev(std::ranges::upper_bound(plan.accounts, ship_index - plan.accounts.size(),
                                                {}, &AccountPlan::first_owned_vessel_index));
  return plan.is_local_bot(plan.bots[account.bot_index]);
}

std::string draw_definition(const UniverseSpec& universe, Random& random) {
  const double size =
      random.draw_lognormal(universe.definition_median_bytes, universe.definition_p99_bytes);
  return draw_definition_bytes(
      static_cast<size_t>(std::clamp<double>(size, 64, kLargeDefinitionBytes)), random);
}

v1::NewVessel draw_vessel(const UniverseSpec& universe, v1::VesselKind kind, const Motion& motion,
                          Random& random) {
  v1::NewVessel vessel;
  vessel.set_name(fmt::format("Vessel {:08x}", random.draw_bits() >> 32));
  vessel.set_kind(kind);
  *vessel.mutable_state() = make_vessel_state(motion);
  vessel.mutable_state()->set_payload(draw_bytes(universe.payload_bytes, random));
  return vessel;
}

v1::Launch draw_ship_launch(const UniverseSpec& universe, const Motion& motion, Random& random) {
  v1::Launch launch;
  launch.set_stamp(motion.epoch.value);
  *launch.mutable_vessel() = draw_vessel(universe, v1::VESSEL_KIND_SHIP, motion, random);
  launch.mutable_vessel()->set_definition(draw_definition(universe, random));
  return launch;
}

Motion draw_launch_motion(const Site& site, UniverseTime time, Random& random) {
  return add_random_impulse(site.make_parked_motion(time, random.draw_vector(kMaxLaunchOffsetM), 0),
                            random);
}

v1::Separate draw_separation(const UniverseSpec& universe, const Cohort& cohort, VesselId parent,
                             const Motion& motion, Random& random) {
  v1::Separate request;
  request.set_vessel_id(parent.value);
  request.set_stamp(motion.epoch.value);
  *request.mutable_state() = make_vessel_state(motion);
  *request.mutable_part() =
      draw_ship_launch(universe, add_random_impulse(motion, random), random).vessel();
  request.mutable_part()->set_kind(v1::VESSEL_KIND_DEBRIS);
  if (!cohort.debris_has_definition) request.mutable_part()->clear_definition();
  return request;
}

v1::Launch draw_visitor_launch(const UniverseSpec& universe, const Motion& motion,
                               uint32_t trade_count, Random& random) {
  v1::Launch launch;
  launch.set_stamp(motion.epoch.value);
  *launch.mutable_vessel() = draw_vessel(universe, v1::VESSEL_KIND_SHIP, motion, random);
  *launch.mutable_vessel()->add_cargo() = make_goods(kPaymentGoodId, trade_count);
  return launch;
}

v1::Trade make_station_trade(VesselId visitor, VesselId station) {
  v1::Trade trade;
  trade.set_visitor_id(visitor.value);
  trade.set_host_id(station.value);
  *trade.mutable_offer() = make_station_offer();
  trade.set_lot_count(1);
  return trade;
}

v1::Purchase make_station_purchase(VesselId buyer, VesselId station) {
  v1::Purchase purchase;
  purchase.set_vessel_id(buyer.value);
  purchase.set_station_id(station.value);
  *purchase.mutable_offer() = make_station_offer();
  purchase.set_lot_count(1);
  return purchase;
}

// A subspace id is the subspace's time at cluster time 0, so the ship exists at the bot's time.
Flight make_initial_flight(const Plan& plan, const BotPlan& bot) {
  return {plan.sites[bot.site_index], UniverseTime(bot.subspace.value),
          Random(plan.seed, kFirstFlightStream + bot.index)};
}

void generate_vessels(const Plan& plan, ImportPart part,
                      const std::function<void(v1::ImportedVessel)>& on_vessel) {
  VesselGenerator(plan, part, on_vessel).generate_all();
}

}  // namespace subspace::bench
