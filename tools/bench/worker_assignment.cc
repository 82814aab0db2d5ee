#include "bench/worker_assignment.h"

namespace subspace::bench {
namespace {

// A worker runs blocks of consecutive bots. The members of a crew receive the same versions, which
// are then decoded and recorded once.
constexpr size_t kMaxBlockSize = 64;
constexpr size_t kMinBlocksPerWorker = 32;

}  // namespace

std::vector<const BotPlan*> list_worker_bots(const Plan& plan, size_t worker_index,
                                             size_t worker_count) {
  std::vector<std::vector<const BotPlan*>> cohorts(plan.scenario.cohorts.size());
  for (const BotPlan& bot : plan.bots) {
    if (plan.is_local_bot(bot)) cohorts[bot.cohort_index].push_back(&bot);
  }
  const size_t max_block_size = std::clamp<size_t>(
      plan.count_local_bots() / (worker_count * kMinBlocksPerWorker), 1, kMaxBlockSize);
  std::vector<const BotPlan*> bots;
  // The workers take turns at the bots that remain after equal parts.
  size_t position = worker_index;
  for (const std::vector<const BotPlan*>& cohort : cohorts) {
    const size_t round_count = cohort.size() / (max_block_size * worker_count) + 1;
    auto block = cohort.begin();
    for (size_t round = 0; round < round_count; ++round) {
      for (size_t owner = 0; owner < worker_count; ++owner) {
        const size_t part_size = (cohort.size() + worker_count - 1 - owner) / worker_count;
        const auto block_size = static_cast<ptrdiff_t>((part_size + round) / round_count);
        if (owner == position) bots.insert(bots.end(), block, block + block_size);
        block += block_size;
      }
    }
    position = (position + worker_count - cohort.size() % worker_count) % worker_count;
  }
  return bots;
}

}  // namespace subspace::bench
