#include "view/proximity_table.h"

#include <gtest/gtest.h>

#include "test_universe.h"

namespace subspace {
namespace {

TEST(ProximityTableTest, SelectionEqualsAFullSort) {
  v1::Settings settings;
  settings.set_max_view_size(8);
  ProximityTable table(settings);
  std::vector<Proximity>& rows = table.get_rows();
  rows.resize(20);
  SeededRandom random(1);
  for (int step = 0; step < 20'000; ++step) {
    for (uint64_t count = random.generate_below(4); count > 0; --count) {
      Proximity& row = rows[random.generate_below(rows.size())];
      row.distance_m = 250 * static_cast<float>(random.generate_below(200));
      row.is_pinned = random.generate_bool(step < 10'000 ? 0.05 : 0.7);
    }
    std::vector<std::tuple<bool, float, size_t>> sorted;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (table.is_in_range(rows[index]))
        sorted.emplace_back(!rows[index].is_pinned, rows[index].distance_m, index);
    }
    std::ranges::sort(sorted);

    table.select_vessels();
    size_t expected_count = 0;
    for (const auto& [may_be_cut, distance_m, index] : sorted) {
      const bool is_expected = !may_be_cut || expected_count < settings.max_view_size();
      expected_count += is_expected;
      ASSERT_EQ(rows[index].is_in_view, is_expected) << step;
      ASSERT_TRUE(!may_be_cut || (is_expected ? distance_m <= table.get_reach()
                                              : distance_m >= table.get_reach()));
    }
    ASSERT_EQ(std::ranges::count_if(rows, &Proximity::is_in_view), expected_count);
    ASSERT_EQ(table.get_cut_distance().has_value(), expected_count < sorted.size());
  }
}

}  // namespace
}  // namespace subspace
