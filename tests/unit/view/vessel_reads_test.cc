#include "test_universe.h"
#include "view/output/release.h"

namespace subspace {
namespace {

constexpr auto kListVessels = [](ViewService& views, auto&&... arguments) {
  views.list_vessels(std::forward<decltype(arguments)>(arguments)...);
};

class VesselReadsTest : public testing::Test, public TestUniverse {
 protected:
  v1::Reply wait_for_reply(auto method, const auto&... arguments) {
    std::optional<v1::Reply> reply;
    std::invoke(method, *views, arguments..., [&](v1::Reply result) { reply = std::move(result); });
    EXPECT_FALSE(reply) << "the callback ran before the call returned";
    SUBSPACE_CHECK(simulation.run_until([&] { return reply.has_value(); },
                                        Milliseconds(settings.request_timeout_ms())));
    return *reply;
  }

  v1::Reply get_vessel(VesselId vessel, UniverseTime time) {
    return wait_for_reply(&ViewService::get_vessel, vessel, time);
  }
};

TEST_F(VesselReadsTest, LookUpAnswersAtTheGivenTime) {
  const UniverseTime start = get_time();
  const VesselId vessel = launch_vessel(make_motion(kEarth, start, {{6.4e6, 0, 0}, {0, 10, 0}}));
  Version removal = make_next_version(vessel, v1::WRITE_KIND_REMOVE);
  removal.stamp = start + 2h;
  commit_version(removal);

  EXPECT_EQ(get_vessel(vessel, start + 2h).error().code(), v1::NOT_FOUND);
  EXPECT_EQ(get_vessel(vessel, start - 1ms).error().code(), v1::NOT_FOUND);
  EXPECT_NEAR(get_vessel(vessel, start + 1s).vessel().motion().y_mm(), 10'000, 1);
  EXPECT_EQ(get_vessel(vessel, start + 1h).vessel().status(), v1::VESSEL_STATUS_CRASHED);
}

TEST_F(VesselReadsTest, LookUpWaitsForAnIntent) {
  const VesselId visitor = launch_nearby({});
  write_pair(v1::WRITE_KIND_DOCK, launch_nearby({}), visitor, 500ms);
  EXPECT_EQ(get_vessel(visitor, get_time()).vessel().status(), v1::VESSEL_STATUS_DOCKED);
}

TEST_F(VesselReadsTest, LookUpOmitsAMotionThatExceedsItsEncoding) {
  const VesselId vessel = launch_vessel(make_motion(kSun, get_time(), {{1e12, 0, 0}, {0, 1e6, 0}}));
  EXPECT_TRUE(get_vessel(vessel, get_time() + 4'000'000'000s).vessel().has_motion());
  const v1::VesselRecord record = get_vessel(vessel, get_time() + 5'000'000'000s).vessel();
  EXPECT_TRUE(record.has_version());
  EXPECT_FALSE(record.has_motion());
}

TEST_F(VesselReadsTest, ListingWaitsForAnIntent) {
  const VesselId visitor = launch_nearby({});
  write_pair(v1::WRITE_KIND_TRADE, launch_nearby({}), visitor, 500ms);
  v1::ListVessels request;
  request.set_owner_id(7);
  const v1::Reply reply = wait_for_reply(kListVessels, request, get_time());
  ASSERT_EQ(reply.vessels().vessels_size(), 2);
  for (const auto& record : reply.vessels().vessels()) EXPECT_EQ(record.version().sequence(), 2);
}

TEST_F(VesselReadsTest, NoPageShowsHalfOfAConcurrentTrade) {
  // Each vessel trades with one partner, so both have the same sequence.
  std::vector<VesselId> vessels(12);
  for (VesselId& vessel : vessels) vessel = launch_nearby({});
  Timer trade_timer(gateway_loop, [&] {
    const size_t index = 2 * simulation.get_random().generate_below(vessels.size() / 2);
    if (!has_intent(vessels[index + 1]))
      write_pair(v1::WRITE_KIND_TRADE, vessels[index], vessels[index + 1], 5ms);
  });
  trade_timer.start_periodic(7ms);

  for (int count = 0; count < 40; ++count) {
    v1::ListVessels request;
    request.set_owner_id(7);
    size_t listed_count = 0;
    do {
      const v1::VesselPage page = wait_for_reply(kListVessels, request, get_time() + 1h).vessels();
      std::map<size_t, uint64_t> sequences;
      for (const auto& record : page.vessels()) {
        const v1::VesselVersion& version = record.version();
        const size_t index =
            std::ranges::find(vessels, VesselId(version.vessel_id())) - vessels.begin();
        ASSERT_EQ(sequences.emplace(index / 2, version.sequence()).first->second,
                  version.sequence());
      }
      listed_count += page.vessels_size();
      request.set_after_vessel_id(page.next_after_vessel_id());
    } while (request.after_vessel_id() != 0);
    EXPECT_EQ(listed_count, vessels.size());
  }
}

TEST_F(VesselReadsTest, ListingMergesTheShardsInIdOrder) {
  std::vector<uint64_t> expected;
  for (int index = 0; index < 50; ++index) expected.push_back(launch_nearby({}).value);
  std::ranges::sort(expected);
  launch_vessel(make_nearby_motion({}, get_time() + 1h));

  v1::ListVessels request;
  request.set_owner_id(7);
  request.set_limit(7);
  std::vector<uint64_t> listed;
  do {
    const v1::Reply reply = wait_for_reply(kListVessels, request, get_time());
    EXPECT_LE(reply.vessels().vessels_size(), 7);
    for (const auto& record : reply.vessels().vessels()) {
      listed.push_back(record.version().vessel_id());
    }
    request.set_after_vessel_id(reply.vessels().next_after_vessel_id());
  } while (request.after_vessel_id() != 0);
  EXPECT_EQ(listed, expected);
}

TEST_F(VesselReadsTest, DockedVisitorIsListedUnderItsHostsBody) {
  const VesselId host = launch_nearby({});
  write_pair(v1::WRITE_KIND_DOCK, host, launch_nearby({}), 0ms);
  simulation.run_for(1s);
  const UniverseTime capture_time = get_time();
  update_vessel(host, make_motion(kMoon, capture_time, {{2e6, 0, 0}, {0, 1600, 0}}));
  const auto count_vessels = [&](BodyId body, UniverseTime time) {
    v1::ListVessels request;
    request.set_body_id(body.value);
    return wait_for_reply(kListVessels, request, time).vessels().vessels_size();
  };
  EXPECT_EQ(count_vessels(kEarth, capture_time - 1ms), 2);
  EXPECT_EQ(count_vessels(kMoon, capture_time - 1ms), 0);
  EXPECT_EQ(count_vessels(kEarth, capture_time), 0);
  EXPECT_EQ(count_vessels(kMoon, capture_time), 2);
}

TEST_F(VesselReadsTest, VisitorWithAnUnresolvedUndockDoesNotFollowItsFormerHost) {
  const VesselId host = launch_nearby({});
  const VesselId visitor = launch_nearby({});
  write_pair(v1::WRITE_KIND_DOCK, host, visitor, 0ms);
  simulation.run_for(1s);
  v1::ListVessels request;
  request.set_body_id(kMoon.value);
  std::optional<v1::Reply> reply;
  views->list_vessels(request, get_time() + 1min, [&](v1::Reply page) { reply = std::move(page); });
  // The page has been read, and the host has not.
  ASSERT_TRUE(simulation.run_until([&] { return views->get_statistics().read_count == 2; }, 1s));
  write_pair(v1::WRITE_KIND_UNDOCK, host, visitor, 500ms);
  update_vessel(host, make_motion(kMoon, get_time(), {{2e6, 0, 0}, {0, 1600, 0}}));
  ASSERT_TRUE(simulation.run_until([&] { return reply.has_value(); }, 10s));
  ASSERT_TRUE(reply->has_vessels());
  EXPECT_EQ(reply->vessels().vessels_size(), 0);
}

TEST_F(VesselReadsTest, OperatorPagesThroughVersions) {
  const VesselId vessel = launch_nearby({});
  for (int index = 0; index < 4; ++index) apply_thrust(vessel, 1);
  v1::ListVersions request;
  request.set_vessel_id(vessel.value);
  request.set_limit(3);
  v1::OperatorResult page = wait_for_reply(&ViewService::list_versions, request).operator_result();
  EXPECT_EQ(page.versions_size(), 3);
  EXPECT_TRUE(page.has_more_versions());
  request.set_after_sequence(3);
  page = wait_for_reply(&ViewService::list_versions, request).operator_result();
  EXPECT_EQ(page.versions_size(), 2);
  EXPECT_FALSE(page.has_more_versions());
}

TEST_F(VesselReadsTest, ReadSurvivesOneNodeAndIsRefusedWithoutAny) {
  const VesselId vessel = launch_nearby({});
  for (size_t node = 0; node < kShardCount; ++node) {
    simulation.schedule(10us, [this, node] { set_node_reachable(node, false); });
    EXPECT_TRUE(get_vessel(vessel, get_time()).has_vessel());
    set_node_reachable(node, true);
    simulation.run_for(3s);
  }
  for (size_t node = 0; node < kShardCount; ++node) set_node_reachable(node, false);
  EXPECT_EQ(get_vessel(vessel, get_time()).error().code(), v1::UNAVAILABLE);
}

TEST_F(VesselReadsTest, ReadOfACorruptRecordMovesToAnotherReplica) {
  const VesselId vessel = launch_nearby({});
  for (int index = 0; index < 4; ++index) apply_thrust(vessel, 1);
  simulation.run_for(1s);
  v1::ListVersions request;
  request.set_vessel_id(vessel.value);
  wait_for_reply(&ViewService::list_versions, request);
  for (int count = 0; count < 3; ++count) {
    start_checkpoints();
    simulation.run_for(30s);
  }
  for (size_t node = 0; node < kShardCount; ++node) {
    if (get_scene_statistics(node).read_count > 0) corrupt_stored_versions(node);
  }

  const v1::Reply reply = wait_for_reply(&ViewService::list_versions, request);
  EXPECT_EQ(reply.operator_result().versions_size(), 5);
  int reading_node_count = 0;
  for (size_t node = 0; node < kShardCount; ++node) {
    if (get_scene_statistics(node).read_count > 0) ++reading_node_count;
  }
  EXPECT_EQ(reading_node_count, 2);
}

TEST(ReleaseTest, StaleErrorLosesAVersionFromTheFuture) {
  v1::Reply reply;
  reply.mutable_error()->mutable_current_version()->set_stamp(100);
  release_reply(UniverseTime(100), PlayerId(1), reply);
  EXPECT_TRUE(reply.error().has_current_version());
  release_reply(UniverseTime(99), PlayerId(1), reply);
  EXPECT_FALSE(reply.error().has_current_version());
}

}  // namespace
}  // namespace subspace
