#include "bench/outage_cohorts.h"

namespace subspace::bench {

void add_outage_cohorts(Plan& plan) {
  if (!plan.scenario.has_fault(FaultKind::kLoseQuorum)) return;
  for (Cohort copy : std::vector(plan.scenario.cohorts)) {
    copy.name += "_in_outage";
    copy.label = "in_outage";
    copy.count = 0;
    copy.is_measured = false;
    plan.scenario.cohorts.push_back(std::move(copy));
  }
}

void move_bots_to_outage_cohorts(const ImportedIds& ids,
                                 const std::function<bool(Slot)>& is_stopped, Plan& plan) {
  for (BotPlan& bot : plan.bots) {
    if (is_stopped(get_slot(plan.get_player_id(bot.index))) ||
        is_stopped(get_slot(ids.ships[bot.index])))
      bot.cohort_index += plan.scenario.cohorts.size() / 2;
  }
}

}  // namespace subspace::bench
