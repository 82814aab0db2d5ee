#include "common/id_map.h"

#include <map>
#include <random>

#include <gtest/gtest.h>

#include "common/ids.h"

namespace subspace {
namespace {

TEST(IdMapTest, MatchesAnOrderedMapWhileItGrowsAndShrinks) {
  std::mt19937_64 random(1);
  IdMap<VesselId, std::string> map;
  std::map<VesselId, std::string> expected;
  for (const uint64_t erasure_percentage : {10, 99, 50, 100, 90}) {
    for (int step = 0; step < 5000; ++step) {
      const VesselId id(random() % 500 << 6);
      ASSERT_EQ(map.find(id) != nullptr, expected.contains(id));
      if (random() % 100 < erasure_percentage) {
        map.erase(id);
        expected.erase(id);
      } else {
        ASSERT_EQ(map[id] += 'x', expected[id] += 'x');
      }
    }
    std::map<VesselId, std::string> visited;
    map.visit_entries([&](VesselId id, const std::string& value) { visited[id] += value; });
    EXPECT_EQ(visited, expected);
    EXPECT_EQ(map.get_size(), expected.size());
  }
}

}  // namespace
}  // namespace subspace
