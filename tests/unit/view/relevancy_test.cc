#include "view/table/relevancy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "support/seeded_random.h"

namespace subspace {
namespace {

TEST(RelevancyTest, SelectionEqualsAFullSort) {
  constexpr ViewQuality kQuality{.near_set_size = 4, .max_view_size = 8};
  constexpr size_t kNearCount = 5;
  constexpr double kRadiusM = 25e3;
  std::vector<Position> positions(20);
  SeededRandom random(1);
  for (int step = 0; step < 20'000; ++step) {
    std::vector<uint32_t> pinned_rows;
    std::vector<std::tuple<bool, float, bool, uint32_t>> sorted;
    for (uint32_t row = 0; row < positions.size(); ++row) {
      const float distance_m = 250 * static_cast<float>(random.generate_below(200));
      positions[row] = {.offset = {0, distance_m, 0},
                        .is_moving = random.generate_bool(0.8),
                        .is_visitor = random.generate_bool(0.2)};
      const bool is_pinned = random.generate_bool(step < 10'000 ? 0.05 : 0.7);
      if (is_pinned) pinned_rows.push_back(row);
      if (distance_m <= kRadiusM)
        sorted.emplace_back(!is_pinned, distance_m, positions[row].is_visitor, row);
    }
    std::ranges::sort(sorted);

    const Relevancy result = select_relevant_rows(
        positions, {{}, kRadiusM, kQuality, pinned_rows, random.generate_fraction() * kRadiusM});
    const double reach_m = result.cut_distance_m.value_or(kRadiusM);
    std::map<uint32_t, bool> expected;
    size_t moving_count = 0;
    for (const auto& [may_be_cut, distance_m, is_visitor, row] : sorted) {
      const bool is_expected = !may_be_cut || expected.size() < kQuality.max_view_size;
      ASSERT_TRUE(!may_be_cut || (is_expected ? distance_m <= reach_m : distance_m >= reach_m));
      moving_count += may_be_cut && positions[row].is_moving;
      if (is_expected) expected[row] = moving_count <= kNearCount;
    }
    std::map<uint32_t, bool> actual;
    for (const auto [row, is_near] : result.rows) ASSERT_TRUE(actual.emplace(row, is_near).second);
    ASSERT_EQ(actual, expected) << step;
    ASSERT_EQ(result.cut_distance_m.has_value(), expected.size() < sorted.size());
  }
}

}  // namespace
}  // namespace subspace
