#include "view/reads/definition_cache.h"

#include <gtest/gtest.h>

namespace subspace {
namespace {

TEST(DefinitionCacheTest, EvictsBySizeAndByAge) {
  DefinitionCache cache;
  const MonotonicTime start_time(1s);
  for (uint64_t id = 1; id <= 20; ++id)
    cache.add_entry({VesselId(id), "old", std::string(1 << 20, 'x'), start_time});
  EXPECT_EQ(cache.find_entry(VesselId(5), start_time), nullptr);
  EXPECT_NE(cache.find_entry(VesselId(6), start_time), nullptr);

  cache.add_entry({VesselId(20), "new", "y", start_time + 20s});
  EXPECT_EQ(cache.find_entry(VesselId(19), start_time + 40s), nullptr);
  const DefinitionCache::EntryPtr replacement = cache.find_entry(VesselId(20), start_time + 40s);
  ASSERT_NE(replacement, nullptr);
  EXPECT_EQ(replacement->hash, "new");
}

}  // namespace
}  // namespace subspace
