#include "history/tubes/tube_index.h"

#include <gtest/gtest.h>

#include "history/tubes/tube_fitting.h"
#include "unit/history/history_node.h"
#include "unit/history/version_generator.h"

namespace subspace {
namespace {

TEST(TubeIndexTest, QueryRefreshesOnlyTheStaleVesselsThatItMayMeetAndStatesIfTheyAreMany) {
  constexpr uint64_t kVesselCount = 40'000;
  const SolarSystem& system = SolarSystem::get_built_in();
  HistoryNode node(1, {.shard_count = 1});
  VersionGenerator generator(1);
  std::vector<Version> heads;
  size_t refresh_count = 0;
  TubeIndex index(
      node.machine.get_loop(), system, node.options.shard_count,
      [&](VesselId vessel) {
        ++refresh_count;
        const Version& head = heads[vessel.value - 1];
        return make_current_tubes(system, head, {.head_start = head.stamp});
      },
      [](VesselId, PrefetchStage) {}, [](uint64_t, const Status&) {});
  const PastIndex past(node.machine.get_loop(), system, node.machine.get_file_system(), {});
  index.set_store_state(
      {.past = {past.get_snapshot()}, .position_tolerance_m = node.options.position_tolerance_m});
  for (uint64_t id = 1; id <= kVesselCount; ++id) {
    // One vessel every 100 m along the axis.
    const double height_m = 100.0 * static_cast<double>(id);
    const Motion motion = make_landed_motion(kEarth, UniverseTime(0), {6'371'000, 0, height_m});
    const Version launch = generator.make_launch(VesselId(id), motion, {});
    index.mark_stale(heads.emplace_back(generator.make_update(launch, motion)));
  }

  const Tube scene{heads[kVesselCount / 2].motion, 1000, {UniverseTime(0), UniverseTime(1)}};
  const auto contacts = node.wait_for_result<SceneContacts>(
      [&](auto on_done) { index.find_vessels(scene, node.shard_ids, std::move(on_done)); });
  EXPECT_GE(contacts.value().contacts.size(), 21);
  EXPECT_LT(refresh_count, kVesselCount / 100);

  const Tube large_scene{scene.reference, 150e3, scene.interval};
  const auto run_large_query = [&](QuerySize size) {
    return node.wait_for_result<SceneContacts>([&](auto on_done) {
      index.find_vessels(large_scene, node.shard_ids, std::move(on_done), {.size = size});
    });
  };
  // The vessels are stale in the first round only.
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(absl::IsOutOfRange(run_large_query(QuerySize::kSmall).status()));
    EXPECT_EQ(run_large_query(QuerySize::kAny).value().contacts.size(), 3001);
  }
}

TEST(TubeIndexTest, RemovalsLeaveTheStaleVesselsWithoutAQuery) {
  constexpr uint64_t kVesselCount = 5000;
  HistoryNode node(1, {.shard_count = 1});
  TubeIndex index(
      node.machine.get_loop(), SolarSystem::get_built_in(), node.options.shard_count,
      [](VesselId) { return CurrentTubes(); }, [](VesselId, PrefetchStage) {},
      [](uint64_t, const Status&) {});
  for (uint64_t id = 1; id <= kVesselCount; ++id) {
    index.mark_stale(
        Version{.vessel = VesselId(id), .sequence = 2, .write_kind = v1::WRITE_KIND_REMOVE});
  }
  ASSERT_EQ(index.get_stale_vessels().get_size(), kVesselCount);
  node.simulation.run_for(200ms);
  EXPECT_EQ(index.get_stale_vessels().get_size(), 0);
}

}  // namespace
}  // namespace subspace
