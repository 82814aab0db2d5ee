#include "view/table/relevancy.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "support/seeded_random.h"

namespace subspace {
namespace {

TEST(RelevancyTest, SelectionEqualsAFullSort) {
  constexpr ViewQuality kQuality{.near_set_size = 4, .max_view_size = 8};
  constexpr size_t kNearCount = 5;
  constexpr double kRadiusM = 25e3;
  std::vector<Position> positions(20);
  SeededRandom random(1);
  RelevancyFilter filter;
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

    const RowRelevances rows = filter.run_pass(positions, {{}, kRadiusM, kQuality, pinned_rows});
    const double reach_m = filter.get_cut_distance().value_or(kRadiusM);
    std::map<uint32_t, bool> expected;
    size_t moving_count = 0;
    for (const auto& [may_be_cut, distance_m, is_visitor, row] : sorted) {
      const bool is_expected = !may_be_cut || expected.size() < kQuality.max_view_size;
      ASSERT_TRUE(!may_be_cut || (is_expected ? distance_m <= reach_m : distance_m >= reach_m));
      moving_count += may_be_cut && positions[row].is_moving;
      if (is_expected) expected[row] = moving_count <= kNearCount;
    }
    std::map<uint32_t, bool> actual;
    for (const auto [row, relevance] : rows)
      ASSERT_TRUE(actual.emplace(row, relevance == Relevance::kNear).second);
    ASSERT_EQ(actual, expected) << step;
    ASSERT_EQ(filter.get_cut_distance().has_value(), expected.size() < sorted.size());
  }
}

TEST(RelevancyTest, APassIsSkippedOnlyIfItWouldRepeatTheLast) {
  RelevancyQuery query{.radius_m = 1000, .quality = {.near_set_size = 20, .max_view_size = 40}};
  std::vector<Position> positions(80);
  SeededRandom random(1);
  RelevancyFilter filter;
  std::map<uint32_t, Relevance> selection;
  int skip_count = 0;
  for (int step = 0; step < 20'000; ++step) {
    positions[random.generate_below(positions.size())] = {
        .offset = {static_cast<float>(random.generate_below(2200)), 0, 0},
        .is_moving = random.generate_bool(0.4)};
    if (random.generate_bool(0.01)) query.radius_m = random.generate_bool(0.5) ? 1000 : 1001;
    const auto select_rows = [&](RelevancyFilter& used_filter) {
      std::map<uint32_t, Relevance> rows;
      for (const auto [row, relevance] : used_filter.run_pass(positions, query))
        rows[row] = relevance;
      return rows;
    };
    const size_t moving_count = std::ranges::count(positions, true, &Position::is_moving);
    const bool is_skipped = filter.can_skip_pass(positions, moving_count, query);
    skip_count += is_skipped;
    if (!is_skipped) selection = select_rows(filter);
    RelevancyFilter new_filter;
    ASSERT_EQ(selection, select_rows(new_filter)) << step;
    ASSERT_EQ(filter.get_cut_distance(), new_filter.get_cut_distance());
    ASSERT_EQ(filter.get_outer_distance(), new_filter.get_outer_distance());
  }
  EXPECT_GT(skip_count, 200);
}

TEST(RelevancyTest, JumpsKeepTheViewCompleteWithinItsCutDistance) {
  constexpr RelevancyQuery kQuery{{}, 25e3, {.near_set_size = 8, .max_view_size = 100}};
  SeededRandom random(2);
  std::vector<Position> positions(2000);
  const auto move_row = [&](uint32_t row) {
    positions[row].offset = {static_cast<float>(random.generate_fraction() * 2000), 0, 0};
  };
  for (uint32_t row = 0; row < positions.size(); ++row) move_row(row);
  RelevancyFilter filter;
  std::set<uint32_t> view;
  int pass_count = 0;
  for (int step = 0; step < 4000; ++step) {
    const auto moved = static_cast<uint32_t>(random.generate_below(positions.size()));
    move_row(moved);
    if (const auto changes = filter.apply_jump(
            moved, get_squared_distance(positions[moved].offset, {}), view.contains(moved))) {
      for (const auto [row, relevance] : *changes) {
        view.erase(row);
        if (relevance != Relevance::kNone) view.insert(row);
      }
    } else {
      ++pass_count;
      view.clear();
      for (const auto [row, relevance] : filter.run_pass(positions, kQuery)) view.insert(row);
    }
    const double cut_distance_m = filter.get_cut_distance().value();
    size_t eligible_count = 0;
    size_t required_count = 0;
    for (const Position& position : positions) {
      eligible_count += position.offset[0] <= 1.01 * cut_distance_m;
      required_count += position.offset[0] <= cut_distance_m;
    }
    for (const uint32_t row : view) ASSERT_LE(positions[row].offset[0], cut_distance_m) << step;
    ASSERT_EQ(view.size(), required_count) << step;
    ASSERT_LE(view.size(), kQuery.quality.max_view_size);
    ASSERT_GE(eligible_count, kQuery.quality.max_view_size);
  }
  EXPECT_LT(pass_count, 400);
}

TEST(RelevancyTest, OffsetBlocksChangeNoResult) {
  SeededRandom random(1);
  std::vector<Position> positions(1000);
  std::vector<OffsetBlock> blocks(positions.size() / OffsetBlock::kRowCount);
  for (size_t row = 0; row < positions.size(); ++row) {
    // Every seventh row is absent.
    for (int axis = row % 7 == 0 ? 1 : 0; axis < 3; ++axis)
      positions[row].offset[axis] = static_cast<float>(random.generate_below(2000));
    for (int axis = 0; axis < 3 && row / OffsetBlock::kRowCount < blocks.size(); ++axis)
      blocks[row / OffsetBlock::kRowCount].axes[axis][row % OffsetBlock::kRowCount] =
          positions[row].offset[axis];
  }
  const auto list_rows = [&](std::span<const OffsetBlock> offset_blocks) {
    const RelevancyQuery query{{100, 200, 300}, 1500, {.max_view_size = 256}, {}, offset_blocks};
    std::vector<uint32_t> rows;
    for (const auto [row, relevance] : RelevancyFilter().run_pass(positions, query))
      rows.push_back(row);
    return rows;
  };
  EXPECT_EQ(list_rows(blocks).size(), 256);
  EXPECT_EQ(list_rows(blocks), list_rows({}));
}

}  // namespace
}  // namespace subspace
