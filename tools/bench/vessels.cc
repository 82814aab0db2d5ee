#include "bench/vessels.h"

#include <algorithm>
#include <cmath>
#include <numbers>

#include "client/requests.h"

namespace subspace::bench {
namespace {

constexpr uint64_t kVesselStream = uint64_t{1} << 32;
constexpr uint64_t kFirstFlightStream = uint64_t{2} << 32;
constexpr size_t kLargeDefinitionBytes = 1'000'000;
constexpr double kFormationRadiusM = 20'000;
constexpr double kMaxFormationSize = 400;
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

class VesselGenerator {
 public:
  VesselGenerator(const Plan& plan, const std::function<void(v1::ImportedVessel)>& on_vessel)
      : plan_(plan),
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
    for (size_t index = 0; index < plan_.sites.size(); ++index) generate_station(index);
    for (const BotPlan& bot : plan_.bots) generate_ship(bot);
    for (const BotPlan& bot : plan_.bots) generate_owned_vessels(bot);
    for (size_t index = 0; index < plan_.sites.size(); ++index) generate_formation(index);
    for (size_t index = 0; index < regions_.size(); ++index) fill_region(index);
    for (const CatalogEntry& entry : plan_.catalog) {
      v1::ImportedVessel imported;
      *imported.mutable_vessel() =
          draw_vessel(universe_, v1::VESSEL_KIND_SHIP, entry.motion, random_);
      imported.mutable_vessel()->set_name(entry.name);
      on_vessel_(std::move(imported));
    }
  }

 private:
  void generate_station(size_t site_index) {
    v1::NewVessel station = draw_vessel(universe_, v1::VESSEL_KIND_STATION,
                                        plan_.sites[site_index].get_motion(), random_);
    station.set_definition(site_index < universe_.large_station_count
                               ? draw_bytes(kLargeDefinitionBytes, random_)
                               : draw_definition(universe_, random_));
    station.set_port_count(kStationPortCount);
    *station.add_cargo() = make_goods(kSoldGoodId, kStationStock);
    *station.add_offers() = make_station_offer();
    station.mutable_access()->mutable_docking()->set_everyone(true);
    station.mutable_access()->mutable_trading()->set_everyone(true);
    station.mutable_access()->set_lead_limit_ms(-1);
    emit_vessel(std::move(station), plan_.site_region_indexes[site_index], PlayerId());
  }

  void generate_ship(const BotPlan& bot) {
    const Motion motion = make_initial_flight(plan_, bot).get_motion();
    v1::NewVessel ship = draw_vessel(universe_, v1::VESSEL_KIND_SHIP, motion, random_);
    ship.set_definition(draw_definition(universe_, random_));
    emit_vessel(std::move(ship), plan_.site_region_indexes[bot.site_index],
                plan_.get_player_id(bot.index), motion.epoch);
  }

  void generate_owned_vessels(const BotPlan& bot) {
    const Cohort& cohort = plan_.scenario.cohorts[bot.cohort_index];
    for (uint32_t index = 0; index < cohort.owned_vessel_count; ++index) {
      const size_t region_index = random_.draw_weighted_index(shares_);
      const Motion motion = draw_background_motion(region_index);
      emit_vessel(draw_vessel(universe_, v1::VESSEL_KIND_DEBRIS, motion, random_), region_index,
                  plan_.get_player_id(bot.index));
    }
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
        missing_debris_count / std::max(universe_.vessel_count - vessel_count_, 1.0));
    v1::NewVessel vessel = draw_vessel(
        universe_, is_debris ? v1::VESSEL_KIND_DEBRIS : v1::VESSEL_KIND_SHIP, motion, random_);
    if (random_.draw_bernoulli(universe_.background_definition_share)) {
      vessel.set_definition(draw_definition(universe_, random_));
    }
    const size_t account_count = std::max<size_t>(universe_.account_count, plan_.bots.size());
    emit_vessel(std::move(vessel), region_index,
                plan_.get_player_id(random_.draw_index(account_count)));
  }

  void emit_vessel(v1::NewVessel vessel, size_t region_index, PlayerId owner,
                   UniverseTime stamp = {}) {
    --quotas_[region_index];
    ++vessel_count_;
    if (vessel.kind() == v1::VESSEL_KIND_DEBRIS) ++debris_count_;
    v1::ImportedVessel imported;
    imported.set_owner_id(owner.value);
    imported.set_stamp(stamp.value);
    *imported.mutable_vessel() = std::move(vessel);
    on_vessel_(std::move(imported));
  }

  const Plan& plan_;
  const UniverseSpec& universe_;
  const std::vector<Region>& regions_;
  const std::function<void(v1::ImportedVessel)>& on_vessel_;
  Random random_;
  // These three are indexed by region.
  std::vector<std::vector<const Site*>> region_sites_;
  std::vector<double> shares_;
  std::vector<int64_t> quotas_;
  double vessel_count_ = 0;
  double debris_count_ = 0;
};

}  // namespace

std::string draw_definition(const UniverseSpec& universe, Random& random) {
  const double size =
      random.draw_lognormal(universe.definition_median_bytes, universe.definition_p99_bytes);
  return draw_bytes(static_cast<size_t>(std::clamp<double>(size, 64, kLargeDefinitionBytes)),
                    random);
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

v1::Offer make_station_offer() {
  v1::Offer offer;
  offer.set_offer_id(1);
  offer.set_is_standing(true);
  *offer.add_gives() = make_goods(kSoldGoodId, 1);
  *offer.add_takes() = make_goods(kPaymentGoodId, 1);
  return offer;
}

// A subspace id is the subspace's time at cluster time 0, so the ship exists at the bot's time.
Flight make_initial_flight(const Plan& plan, const BotPlan& bot) {
  return {plan.sites[bot.site_index], UniverseTime(bot.subspace.value),
          Random(plan.seed, kFirstFlightStream + bot.index)};
}

void generate_vessels(const Plan& plan, const std::function<void(v1::ImportedVessel)>& on_vessel) {
  VesselGenerator(plan, on_vessel).generate_all();
}

}  // namespace subspace::bench
