#include "scene/loading/radius_search.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

constexpr double kFullRadiusM = 29'000;

SceneContacts make_result(double radius_m, size_t contact_count) {
  SceneContacts result;
  result.radius_m = radius_m;
  result.contacts.resize(contact_count);
  return result;
}

TEST(RadiusSearchTest, RaisesOnceALimitThatNoRadiusMeets) {
  RadiusSearch search(kFullRadiusM, 512, /*may_raise_limit=*/true);
  search.add_result(make_result(0, 2000));
  EXPECT_EQ(search.get_member_limit(), 6000);
  EXPECT_EQ(search.get_next_radius(), kFullRadiusM);
  // The writes within this radius are matched until the next result.
  EXPECT_EQ(search.get_radius(), kFullRadiusM);

  search.add_result(make_result(0, 6000));
  EXPECT_EQ(search.get_member_limit(), 6000);
  EXPECT_EQ(search.get_next_radius(), std::nullopt);
  EXPECT_EQ(search.get_contacts().size(), 6000);
}

TEST(RadiusSearchTest, RaisesTheLimitIfASmallerRadiusKeepsTheContacts) {
  for (const auto& [second_count, expected_limit] : {std::pair(1950, 5850), std::pair(900, 512)}) {
    RadiusSearch search(kFullRadiusM, 512, /*may_raise_limit=*/true);
    search.add_result(make_result(50, 2000));
    search.add_result(make_result(search.get_next_radius().value(), second_count));
    EXPECT_EQ(search.get_member_limit(), expected_limit);
    EXPECT_GE(search.get_radius(), search.get_next_radius().value());
  }
}

TEST(RadiusSearchTest, KeepsTheLimitOverBudgetOrWithAUsefulRadius) {
  for (const auto& [may_raise_limit, radius_m] : {std::pair(false, 0.0), std::pair(true, 300.0)}) {
    RadiusSearch search(kFullRadiusM, 512, may_raise_limit);
    search.add_result(make_result(radius_m, 600));
    EXPECT_EQ(search.get_member_limit(), 512);
    EXPECT_EQ(search.get_radius(), radius_m);
    EXPECT_EQ(search.get_next_radius(), std::nullopt);
  }
}

}  // namespace
}  // namespace subspace
