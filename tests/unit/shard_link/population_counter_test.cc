#include "shard_link/population_counter.h"

#include <random>

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(PopulationCounterTest, ChangesAddUpToACountOfAllClocks) {
  std::mt19937_64 random(1);
  PopulationCounter counter;
  std::map<uint64_t, Clock> clocks;
  link::Population published;
  ClusterTime now;
  for (int step = 0; step < 5000; ++step) {
    now = now + Milliseconds(random() % 50);
    const uint64_t login_id = random() % 40;
    if (random() % 5 == 0) {
      clocks.erase(login_id);
      counter.erase_login(login_id);
    } else {
      Clock clock = Clock::make_running(SubspaceId(static_cast<int64_t>(random() % 8)), now);
      clock.rate = std::array<uint32_t, 4>{0, 1, 1, 10}[random() % 4];
      clock.stop_time = clock.start_time + Milliseconds(random() % 5000);
      counter.set_clock(login_id, clocks[login_id] = clock);
    }
    if (random() % 4 != 0) continue;

    for (const auto& [subspace, count] : counter.update_counts(now).counts) {
      ASSERT_NE(std::exchange(published[subspace], count), count) << step;
      if (count == 0) published.erase(subspace);
    }
    link::Population expected;
    for (const auto& [id, clock] : clocks) {
      if (!clock.is_warping(now)) ++expected[clock.get_final_subspace(now)];
    }
    ASSERT_EQ(published, expected) << step;
    const link::PopulationMap& population = counter.get_population();
    ASSERT_EQ(link::Population(population.begin(), population.end()), expected) << step;
    ASSERT_EQ(counter.get_login_count(), clocks.size()) << step;
  }
}

}  // namespace
}  // namespace subspace
