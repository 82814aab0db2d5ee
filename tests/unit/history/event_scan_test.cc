#include <gtest/gtest.h>

#include "common/slot.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

TEST(EventScanTest, OneReadEndsAtAnUpdateAfter100000Sequences) {
  HistoryNode node{/*seed=*/1, {.shard_count = 1, .exact_retention = -1ms}};
  VersionGenerator random{/*seed=*/1};
  const VesselId vessel = make_vessel_id(Slot(), 1);
  Version head = random.make_launch(vessel, random.generate_orbit(kEarth, UniverseTime()), {});
  for (int count = 0; count < 110'000; ++count) {
    node.shards[0]->append(std::make_shared<Version>(head));
    head = random.make_update(head, head.motion);
  }
  node.checkpoint_all();

  VersionQuery query{.vessel = vessel, .events_only = true};
  const VersionRange first_range = node.read_versions(query).value();
  ASSERT_EQ(first_range.versions.size(), 2);
  EXPECT_TRUE(first_range.has_next());
  query.after_sequence = first_range.versions.back()->sequence;
  EXPECT_EQ(query.after_sequence, 100'000);
  const VersionRange last_range = node.read_versions(query).value();
  EXPECT_TRUE(last_range.versions.empty());
  EXPECT_FALSE(last_range.has_next());
}

}  // namespace
}  // namespace subspace
