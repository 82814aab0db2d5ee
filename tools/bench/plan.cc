#include "bench/plan.h"

#include <algorithm>
#include <cmath>

#include "orbit/trajectory.h"

namespace subspace::bench {
namespace {

constexpr double kMaxLagOverP99 = 2;
// In ten minutes of the reference workload, one login in 1,000 returns to a bot's first account.
constexpr int kMaxAccountsPerBot = 3;
// Leaves room for trailing groups behind the earliest drawn subspace.
constexpr double kEarliestTimeS = 30 * 86'400;
// A lower periapsis would let a manoeuvring bot hit the surface.
constexpr double kMinCatalogAltitudeM = 150e3;

// Every region gets a site, and orbital regions share the stations that are not at launch sites.
std::vector<uint32_t> assign_site_regions(const Scenario& scenario, Random& random) {
  double orbital_share = 0;
  double orbital_site_count = scenario.universe.station_count;
  for (const Region& region : scenario.regions) {
    orbital_site_count -= region.launch_site_count;
    if (!region.is_landed()) orbital_share += region.share;
  }
  std::vector<uint32_t> region_indexes;
  for (uint32_t index = 0; index < scenario.regions.size(); ++index) {
    const Region& region = scenario.regions[index];
    const int64_t count = region.is_landed()
                              ? region.launch_site_count
                              : std::lround(orbital_site_count * region.share / orbital_share);
    region_indexes.insert(region_indexes.end(), std::max<int64_t>(count, 1), index);
  }
  for (size_t count = region_indexes.size(); count > 1; --count) {
    std::swap(region_indexes[count - 1], region_indexes[random.draw_index(count)]);
  }
  region_indexes.push_back(0);
  return region_indexes;
}

Site draw_plan_site(const Plan& plan, uint32_t region_index, Random& random) {
  if (region_index == 0 && !plan.catalog.empty() &&
      random.draw_bernoulli(plan.scenario.universe.catalog_site_share)) {
    const OrbitalElements& elements = plan.catalog[random.draw_index(plan.catalog.size())].elements;
    const double altitude_m = elements.semi_major_axis_m * (1 - elements.eccentricity) -
                              SolarSystem::get_built_in().get_body(kEarth).radius_m;
    if (altitude_m >= kMinCatalogAltitudeM) return Site(kEarth, elements);
  }
  return Site::draw_site(plan.scenario.regions[region_index], random);
}

// True for `share` of all indexes, evenly spaced.
bool is_in_share(uint32_t index, double share) {
  return std::floor((index + 1) * share) > std::floor(index * share);
}

class BotPlanner {
 public:
  BotPlanner(Plan& plan, Random& random) : plan_(plan), random_(random) {}

  void add_cohort(uint32_t cohort_index) {
    const Cohort& cohort = plan_.scenario.cohorts[cohort_index];
    const uint32_t group_count =
        cohort.subspace_count == 0 ? cohort.count : std::min(cohort.subspace_count, cohort.count);
    const std::vector<uint32_t> sizes =
        ZipfDistribution(group_count, cohort.subspace_zipf_exponent).divide_total(cohort.count);
    site_indexes_ = plan_.list_site_indexes(cohort.region);
    site_distribution_ = ZipfDistribution(site_indexes_.size(), cohort.site_zipf_exponent);
    BotPlan leader;
    for (uint32_t rank = 0; rank < group_count; ++rank) {
      const bool is_trailing = rank > 0 && is_in_share(rank, cohort.trailing_share);
      leader = is_trailing ? plan_trailing_leader(cohort, leader) : plan_leader(cohort_index);
      if (!leader.first_move_s && cohort.moves_per_hour > 0 &&
          rank >= cohort.stationary_subspace_count) {
        leader.first_move_s = random_.draw_fraction() * 3600 / cohort.moves_per_hour;
      }
      add_group(cohort, leader, sizes[rank]);
    }
  }

 private:
  BotPlan plan_leader(uint32_t cohort_index) {
    const Cohort& cohort = plan_.scenario.cohorts[cohort_index];
    return {.cohort_index = cohort_index,
            .site_index = take_site_index(cohort),
            .subspace = cohort.lag_s ? plan_.get_subspace_at_lag(*cohort.lag_s)
                                     : plan_.draw_subspace(random_)};
  }

  // A trailing group moves at the same universe time as the group ahead, so the gap persists.
  BotPlan plan_trailing_leader(const Cohort& cohort, BotPlan leader) {
    const double gap_s = random_.draw_uniform(cohort.trailing_gap_s);
    leader.subspace.value -= to_milliseconds(gap_s).count();
    if (leader.first_move_s) *leader.first_move_s += gap_s;
    return leader;
  }

  void add_group(const Cohort& cohort, BotPlan bot, uint64_t size) {
    const uint64_t crew_count =
        std::max<uint64_t>(1, (size + cohort.crew_size / 2) / cohort.crew_size);
    bot.group_leader_index = bot.crew_leader_index = plan_.bots.size();
    for (uint64_t member = 0; member < size; ++member) {
      bot.index = plan_.bots.size();
      bot.uses_datagrams = is_in_share(bot.index, cohort.datagram_share);
      const uint64_t crew_index = member * crew_count / size;
      if (member > 0 && crew_index != (member - 1) * crew_count / size) {
        bot.crew_leader_index = bot.index;
        if (crew_index % cohort.crews_per_site == 0) bot.site_index = take_site_index(cohort);
      }
      plan_.bots.push_back(bot);
    }
  }

  uint32_t take_site_index(const Cohort& cohort) {
    if (cohort.site_zipf_exponent > 0) return site_indexes_[site_distribution_.draw_index(random_)];
    // Round-robin keeps the crews of a group at different sites.
    while (true) {
      const uint32_t index = site_cursor_++ % plan_.get_hot_site_index();
      const Region& region = plan_.scenario.regions[plan_.site_region_indexes[index]];
      if (cohort.region.empty() || cohort.region == region.name) return index;
    }
  }

  Plan& plan_;
  Random& random_;
  uint64_t site_cursor_ = 0;
  // Of the current cohort.
  std::vector<uint32_t> site_indexes_;
  ZipfDistribution site_distribution_{0, 0};
};

void plan_chat_groups(Plan& plan) {
  const ChatSpec& chat = plan.scenario.chat;
  const size_t group_count = std::min<size_t>(chat.group_channel_count, plan.bots.size());
  plan.chat_group_sizes = ZipfDistribution(group_count, chat.group_channel_zipf_exponent)
                              .divide_total(plan.bots.size());
  auto bot = plan.bots.begin();
  for (uint32_t index = 0; index < group_count; ++index) {
    for (const auto end = bot + plan.chat_group_sizes[index]; bot != end; ++bot) {
      bot->chat_group_index = index;
    }
  }
}

void add_account(const BotPlan& bot, SubspaceId subspace, Plan& plan) {
  const auto index = static_cast<uint32_t>(plan.accounts.size());
  plan.accounts.push_back({bot.index, index, plan.owned_vessel_count, subspace});
  // Inserts it into the bot's circular list.
  std::swap(plan.accounts[bot.index].next_account_index, plan.accounts[index].next_account_index);
  plan.owned_vessel_count += plan.scenario.cohorts[bot.cohort_index].owned_vessel_count;
}

void plan_accounts(Plan& plan, Random& random) {
  for (const BotPlan& bot : plan.bots) add_account(bot, bot.subspace, plan);
  for (int round = 1; round < kMaxAccountsPerBot; ++round) {
    for (const BotPlan& bot : plan.bots) {
      if (plan.accounts.size() == plan.get_account_count()) return;
      const Cohort& cohort = plan.scenario.cohorts[bot.cohort_index];
      if (cohort.actions_per_hour[Action::kLogin] == 0) continue;
      const bool has_own_subspace = cohort.subspace_count == 0 && !cohort.lag_s;
      add_account(bot, has_own_subspace ? plan.draw_subspace(random) : bot.subspace, plan);
    }
  }
}

}  // namespace

std::vector<uint32_t> Plan::list_site_indexes(std::string_view region_name) const {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < get_hot_site_index(); ++index) {
    const Region& region = scenario.regions[site_region_indexes[index]];
    if (region_name.empty() || region_name == region.name) indexes.push_back(index);
  }
  return indexes;
}

SubspaceId Plan::get_subspace_at_lag(double lag_s) const {
  double max_lag_s = kMaxLagOverP99 * scenario.universe.lag_p99_s;
  for (const Cohort& cohort : scenario.cohorts) {
    max_lag_s = std::max(max_lag_s, cohort.lag_s.value_or(0));
  }
  for (const EventSpec& event : scenario.events) max_lag_s = std::max(max_lag_s, event.lag_s);
  return SubspaceId(to_milliseconds(kEarliestTimeS + max_lag_s - lag_s).count());
}

// Truncation by drawing again, because clamping would put the whole tail in one subspace.
SubspaceId Plan::draw_subspace(Random& random) const {
  const UniverseSpec& universe = scenario.universe;
  while (true) {
    const double lag_s = random.draw_lognormal(universe.lag_median_s, universe.lag_p99_s);
    if (lag_s <= kMaxLagOverP99 * universe.lag_p99_s) return get_subspace_at_lag(lag_s);
  }
}

Plan make_plan(Scenario scenario, uint64_t seed, std::vector<CatalogEntry> catalog) {
  Plan plan{.scenario = std::move(scenario), .seed = seed, .catalog = std::move(catalog)};
  Random random(seed);
  plan.site_region_indexes = assign_site_regions(plan.scenario, random);
  for (const uint32_t region_index : plan.site_region_indexes) {
    plan.sites.push_back(draw_plan_site(plan, region_index, random));
  }
  BotPlanner planner(plan, random);
  for (uint32_t index = 0; index < plan.scenario.cohorts.size(); ++index) planner.add_cohort(index);
  plan_chat_groups(plan);
  plan_accounts(plan, random);
  return plan;
}

}  // namespace subspace::bench
