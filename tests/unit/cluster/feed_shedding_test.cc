#include "cluster/feed_shedding.h"

#include <array>
#include <random>
#include <utility>

#include <gtest/gtest.h>

namespace subspace {
namespace {

// A cell in which three quarters of a scene loop's work follow its share of the feeds.
class CellModel {
 public:
  // `utilizations` are those with equal shares.
  explicit CellModel(std::array<double, 3> utilizations) : utilizations_(utilizations) {
    update_utilizations();
  }

  // The nodes decide in turn. Returns whether a level has changed.
  bool run_step() {
    bool has_changed = false;
    for (size_t index = 0; index < loads.size(); ++index) {
      const std::array partners{loads[(index + 1) % 3], loads[(index + 2) % 3]};
      const uint8_t level = choose_shed_level(loads[index], partners);
      has_changed |= std::exchange(loads[index].shed_level, level) != level;
      update_utilizations();
    }
    return has_changed;
  }

  bool run_until_stable() {
    for (int count = 0; count < 12; ++count) {
      if (!run_step()) return true;
    }
    return false;
  }

  std::array<FeedLoad, 3> loads;

 private:
  void update_utilizations() {
    for (size_t index = 0; index < loads.size(); ++index) {
      const double gained_levels =
          (loads[(index + 1) % 3].shed_level + loads[(index + 2) % 3].shed_level) / 2.0;
      const double share = 1 + (gained_levels - loads[index].shed_level) / kMaxShedLevel;
      loads[index].utilization = std::min(utilizations_[index] * (0.25 + 0.75 * share), 1.0);
    }
  }

  std::array<double, 3> utilizations_;
};

TEST(FeedSheddingTest, SlowNodeShedsEverythingAtOnceIfItsPartnersHaveTheCapacity) {
  CellModel cell({0.4, 0.4, 0.4});
  cell.loads[0].is_slow = true;
  cell.run_step();
  EXPECT_EQ(cell.loads[0].shed_level, kMaxShedLevel);
  cell.loads[0].is_slow = false;
  ASSERT_TRUE(cell.run_until_stable());
  EXPECT_EQ(cell.loads[0].shed_level, 0);
}

TEST(FeedSheddingTest, SlowNodeShedsOnlyWhatItsBusiestPartnerCanTake) {
  CellModel cell({0.4, 0.3, 0.6});
  cell.loads[0].is_slow = true;
  ASSERT_TRUE(cell.run_until_stable());
  EXPECT_EQ(cell.loads[0].shed_level, 3);
  EXPECT_LE(cell.loads[2].utilization, 0.7);
}

TEST(FeedSheddingTest, TwoSlowNodesLeaveNothingToTheThird) {
  CellModel cell({0.2, 0.2, 0.2});
  cell.loads[0].is_slow = true;
  cell.run_step();
  cell.loads[1].is_slow = true;
  cell.run_step();
  for (const FeedLoad& load : cell.loads) EXPECT_EQ(load.shed_level, 0);
}

TEST(FeedSheddingTest, SaturatedNodeWithoutAVerdictShedsUntilItKeepsUp) {
  CellModel cell({1.1, 0.4, 0.45});
  ASSERT_TRUE(cell.run_until_stable());
  for (const FeedLoad& load : cell.loads) EXPECT_LE(load.utilization, 0.7);
}

TEST(FeedSheddingTest, SaturatedPartnerReturnsFeedsToASlowNode) {
  const std::array<FeedLoad, 2> partners{{{0.95}, {0.5}}};
  EXPECT_LT(choose_shed_level({0.2, kMaxShedLevel, /*is_slow=*/true}, partners), kMaxShedLevel);
}

TEST(FeedSheddingTest, EveryCellSettlesAndNoReceiverIsOverloaded) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> utilizations(0, 1.2);
  for (int trial = 0; trial < 5000; ++trial) {
    const std::array initial{utilizations(random), utilizations(random), utilizations(random)};
    CellModel cell(initial);
    cell.loads[0].is_slow = trial % 3 == 0;
    SCOPED_TRACE(testing::PrintToString(initial));
    ASSERT_TRUE(cell.run_until_stable());
    for (size_t index = 0; index < initial.size(); ++index)
      ASSERT_LE(cell.loads[index].utilization, std::max(initial[index], 0.7) + 1e-9);
  }
}

}  // namespace
}  // namespace subspace
