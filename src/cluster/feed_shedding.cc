#include "cluster/feed_shedding.h"

#include <algorithm>
#include <cmath>

namespace subspace {
namespace {

// Above this, a scene loop sheds feeds and is given none.
constexpr double kMaxUtilization = 0.7;
// A partner above this returns feeds even to a slow node, because its queues would feed themselves.
constexpr double kSaturatedUtilization = 0.9;
// A step that returns feeds to a node below this leaves it below kMaxUtilization.
constexpr double kReturnUtilization = 0.45;
// More than one step changes the difference between a node and its partners.
constexpr double kMinUtilizationGap = 0.15;
// Beyond these, a node takes two steps at a time.
constexpr double kLowUtilization = 0.3;
constexpr double kHighUtilization = 0.85;

int choose_step_count(const FeedLoad& local, std::span<const FeedLoad> partners) {
  const double partner_utilization =
      std::ranges::max(partners, {}, &FeedLoad::utilization).utilization;
  if (partner_utilization > kSaturatedUtilization && partner_utilization > local.utilization)
    return -2;

  // One node of a cell sheds at a time, so that two do not count on the same capacity.
  const bool is_partner_shedding = std::ranges::any_of(partners, &FeedLoad::shed_level);
  // An upper bound, because a part of a partner's work does not depend on its feeds.
  const double step_utilization =
      std::max(partner_utilization, 0.01) / static_cast<double>(kMaxShedLevel * partners.size());
  const int spare_step_count =
      is_partner_shedding
          ? 0
          : static_cast<int>(std::clamp((kMaxUtilization - partner_utilization) / step_utilization,
                                        0.0, double{kMaxShedLevel}));
  if (local.is_slow) return spare_step_count;

  const double gap = local.utilization - partner_utilization;
  if (local.utilization > kMaxUtilization && gap > kMinUtilizationGap)
    return std::min(spare_step_count, local.utilization > kHighUtilization ? 2 : 1);
  if (local.utilization < kLowUtilization) return -2;
  return local.utilization < kReturnUtilization || gap < -kMinUtilizationGap ? -1 : 0;
}

}  // namespace

uint8_t choose_shed_level(const FeedLoad& local, std::span<const FeedLoad> partners) {
  if (partners.empty() || std::ranges::any_of(partners, &FeedLoad::is_slow)) return 0;
  return std::clamp(local.shed_level + choose_step_count(local, partners), 0, int{kMaxShedLevel});
}

}  // namespace subspace
