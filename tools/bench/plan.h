#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "bench/run_part.h"
#include "bench/scenario.h"
#include "bench/site.h"
#include "orbit/catalog.h"

namespace subspace::bench {

// A group is the bots that start in one subspace. A crew is the part of a group at one site.
struct BotPlan {
  uint32_t index = 0;
  uint32_t cohort_index = 0;
  uint32_t site_index = 0;
  uint32_t group_leader_index = 0;
  uint32_t crew_leader_index = 0;
  SubspaceId subspace;
  // Seconds into the measurement. Empty if the group never moves.
  std::optional<double> first_move_s;
  uint32_t chat_group_index = 0;
  bool uses_datagrams = true;
};

// An account that a bot plays. After a logout the bot continues with the next one.
struct AccountPlan {
  uint32_t bot_index = 0;
  uint32_t next_account_index = 0;
  // Into ImportedIds::owned_vessels.
  uint32_t first_owned_vessel_index = 0;
  SubspaceId subspace;
};

// Everything that follows from a scenario and a seed. Workers share it instead of communicating.
struct Plan {
  // The hot station is the last site. No bot starts there.
  uint32_t get_hot_site_index() const { return sites.size() - 1; }
  // In index order, without the hot station. An empty `region_name` selects all regions.
  std::vector<uint32_t> list_site_indexes(std::string_view region_name) const;
  SubspaceId get_subspace_at_lag(double lag_s) const;
  SubspaceId draw_subspace(Random& random) const;
  // All members of the crew of `bot` draw the same values for `step`.
  Random make_crew_random(const BotPlan& bot, const Step& step) const {
    return Random(seed + std::bit_cast<uint64_t>(step.at_s), bot.crew_leader_index);
  }
  // The bots that start at one site are in one part, so most deliveries stay on one clock.
  bool is_local_site(size_t site_index) const { return site_index % part.count + 1 == part.number; }
  bool is_local_bot(const BotPlan& bot) const { return is_local_site(bot.site_index); }
  size_t count_local_bots() const {
    return std::ranges::count_if(bots, [this](const BotPlan& bot) { return is_local_bot(bot); });
  }
  size_t get_account_count() const {
    return std::max<size_t>(scenario.universe.account_count, accounts.size());
  }
  PlayerId get_player_id(size_t account_index) const {
    return PlayerId(first_player_id + account_index);
  }
  GroupId get_chat_group(size_t bot_index) const {
    return GroupId(first_player_id + bots[bot_index].chat_group_index);
  }

  Scenario scenario;
  RunPart part;
  uint64_t seed = 0;
  uint64_t first_player_id = 1;
  // The import and the login ramp are paced for this many CPUs, and at least one per node.
  size_t server_cpu_count = 1;
  std::vector<CatalogEntry> catalog;
  std::vector<Site> sites;
  // Parallel to `sites`.
  std::vector<uint32_t> site_region_indexes;
  std::vector<BotPlan> bots;
  // A bot's first account has the bot's index. The accounts beyond these stay offline.
  std::vector<AccountPlan> accounts;
  uint32_t owned_vessel_count = 0;
  std::vector<uint32_t> chat_group_sizes;
};

// The ids that the cluster gave to the imported vessels which bots use.
struct ImportedIds {
  // By site index.
  std::vector<VesselId> stations;
  // By account index.
  std::vector<VesselId> ships;
  std::vector<VesselId> owned_vessels;
  // Of all imported vessels.
  size_t total_count = 0;
};

Plan make_plan(Scenario scenario, uint64_t seed, std::vector<CatalogEntry> catalog = {});

}  // namespace subspace::bench
