#include "common/path_counter.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

std::vector<uint64_t> find_counts(std::string_view name) {
  std::vector<uint64_t> counts;
  for (const PathCounter* counter : get_path_counters()) {
    if (counter->get_name() == name) counts.push_back(counter->get_count());
  }
  return counts;
}

TEST(PathCounterTest, CallSitesWithOneNameShareACounter) {
  const uint64_t initial_count = find_counts("test_reached").at(0);
  SUBSPACE_COUNT_PATH("test_reached");
  SUBSPACE_COUNT_PATH("test_reached");
  EXPECT_EQ(find_counts("test_reached"), std::vector{initial_count + 2});
}

TEST(PathCounterTest, UnreachedPathIsListedAsZero) {
  if (get_path_counters().empty()) SUBSPACE_COUNT_PATH("test_unreached");
  EXPECT_EQ(find_counts("test_unreached"), std::vector<uint64_t>{0});
}

}  // namespace
}  // namespace subspace
