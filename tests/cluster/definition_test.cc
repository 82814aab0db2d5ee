#include <gmock/gmock.h>

#include "model/definition_frame.h"
#include "model/protocol.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class DefinitionTest : public SimulatedClusterTest {
 protected:
  // It does not compress.
  std::string generate_content(size_t byte_count) {
    std::string content(byte_count, '\0');
    for (char& byte : content) byte = static_cast<char>(get_runtime().loop.generate_random());
    return content;
  }

  static VesselId launch_craft(BlockingClient& player, std::string definition, int offset_m = 0) {
    v1::NewVessel craft = make_landed_vessel(offset_m);
    craft.set_definition(std::move(definition));
    return player.launch(craft).value();
  }

  static v1::Reply request_batch(BlockingClient& player, const std::vector<VesselId>& vessels,
                                 bool accepts_zstd = true) {
    v1::GetViewDefinitions request;
    request.set_accepts_zstd(accepts_zstd);
    for (const VesselId vessel : vessels) request.add_vessel_ids(vessel.value);
    return player.call(make_request(request));
  }

  static std::vector<std::string> download_batch(BlockingClient& player,
                                                 const std::vector<VesselId>& vessels) {
    const v1::Reply reply = request_batch(player, vessels);
    EXPECT_TRUE(reply.has_definitions()) << reply.ShortDebugString();
    std::vector<std::string> contents;
    for (const v1::Definition& definition : reply.definitions().definitions())
      contents.push_back(decompress_definition_frame(definition.zstd_frame()).value());
    return contents;
  }

  ViewStatistics get_view_statistics() {
    return get_cluster().find_node(NodeId(1))->find_gateway_services()->views.get_statistics();
  }
};

TEST_F(DefinitionTest, EachPlayerGetsTheDefinitionOfTheirOwnTime) {
  options_.data_node_count = 1;
  BlockingClient& owner = create_player(1, 1);
  BlockingClient& follower = create_player(2, 1);
  v1::NewVessel craft = make_landed_vessel();
  craft.set_definition("first");
  const VesselId vessel = owner.launch(craft).value();
  EXPECT_GRANTED(owner.warp_to(get_day_start(2)));
  EXPECT_EQ(owner.get_definition(vessel)->content(), "first");
  EXPECT_GRANTED(owner.change_definition(vessel, "second"));
  EXPECT_EQ(owner.get_definition(vessel)->content(), "second");
  EXPECT_EQ(follower.get_definition(vessel)->content(), "first");
  EXPECT_REFUSED(create_player(3, 0).get_definition(vessel), NOT_FOUND);
  EXPECT_GRANTED(owner.remove(vessel));
  EXPECT_REFUSED(owner.get_definition(vessel), NOT_FOUND);
}

TEST_F(DefinitionTest, EvictsTheLeastRecentlyUsedBytes) {
  options_.data_node_count = 1;
  options_.node.gateway.definition_cache_bytes = 25'000;
  std::vector crafts(3, make_landed_vessel());
  for (v1::NewVessel& craft : crafts) {
    craft.set_definition(generate_content(10'000));
  }
  const std::vector<VesselId> vessels = import_vessels(crafts);
  BlockingClient& player = create_player(1);
  for (const int index : {0, 1, 0, 2, 0, 1}) {
    EXPECT_EQ(player.get_definition(vessels[index])->content(), crafts[index].definition());
  }
  EXPECT_EQ(get_view_statistics().definition_read_count, 4);
}

TEST_F(DefinitionTest, BatchHoldsEachDefinitionInViewOnceAndNeedsNoLookUp) {
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  const VesselId first = launch_craft(player, "first");
  const VesselId second = launch_craft(player, "second", 10);
  const VesselId copy = launch_craft(player, "second", 20);
  const VesselId plain = launch_craft(player, "", 30);
  const VesselId distant = launch_craft(player, "distant", 100'000);
  EXPECT_THAT(download_batch(player, {first}), IsEmpty());
  EXPECT_GRANTED(player.set_focus(make_focus(first)));
  const uint64_t lookup_count = get_view_statistics().read_count;
  EXPECT_THAT(download_batch(player, {distant, copy, plain, VesselId(0), first, second, first}),
              ElementsAre("second", "first"));
  EXPECT_EQ(get_view_statistics().read_count, lookup_count);
  EXPECT_EQ(request_batch(player, {first}, false).definitions().definitions(0).content(), "first");
}

TEST_F(DefinitionTest, BatchHoldsNoDefinitionFromThePlayersFuture) {
  options_.data_node_count = 1;
  BlockingClient& owner = create_player(1, 1);
  BlockingClient& follower = create_player(2, 1);
  const VesselId vessel = launch_craft(owner, "first");
  EXPECT_GRANTED(owner.warp_to(get_day_start(2)));
  EXPECT_GRANTED(owner.change_definition(vessel, "second"));
  const VesselId later_vessel = launch_craft(owner, "later");
  for (BlockingClient* player : {&owner, &follower})
    EXPECT_GRANTED(player->set_focus(make_focus(vessel)));
  EXPECT_THAT(download_batch(owner, {vessel, later_vessel}), ElementsAre("second", "later"));
  EXPECT_THAT(download_batch(follower, {vessel, later_vessel}), ElementsAre("first"));
}

TEST_F(DefinitionTest, BatchIsBoundedInCountAndBytes) {
  BlockingClient& player = create_player(1);
  const std::string half(kMaxDefinitionBatchBytes / 2, 'a');
  const std::string other_half(kMaxDefinitionBatchBytes / 2, 'b');
  const std::string large(kMaxDefinitionBatchBytes + 1, 'c');
  const std::vector vessels{launch_craft(player, half), launch_craft(player, other_half),
                            launch_craft(player, "d"), launch_craft(player, large)};
  EXPECT_GRANTED(player.set_focus(make_focus(vessels[0])));
  EXPECT_TRUE(download_batch(player, vessels) == std::vector({half, other_half}));
  EXPECT_TRUE(download_batch(player, {vessels[3], vessels[2]}) == std::vector({large}));
  EXPECT_LT(request_batch(player, vessels).ByteSizeLong(), 1000);
  EXPECT_EQ(download_batch(player, std::vector(kMaxViewDefinitionCount, vessels[2])).size(), 1);
  EXPECT_EQ(
      request_batch(player, std::vector(kMaxViewDefinitionCount + 1, vessels[2])).error().code(),
      v1::LIMIT_EXCEEDED);
}

TEST_F(DefinitionTest, BatchDoesNotWaitForASlowObjectStore) {
  options_.has_object_store = true;
  options_.settings.set_shard_count(2);
  options_.node.replication.checkpoint_interval = 1s;
  options_.node.history.tiering = {.upload_interval = 2s, .cache_bytes = 0};
  BlockingClient& player = connect_to_node({PlayerId(1)}, 0);
  const VesselId moved = launch_craft(player, "moved");
  run_for(30s);
  get_cluster().get_bucket().faults = {.latency = {1500ms, 1500ms}};
  const VesselId local = launch_craft(player, "local");
  EXPECT_GRANTED(player.set_focus(make_focus(local)));
  EXPECT_THAT(download_batch(player, {moved, local}), ElementsAre("local"));
  EXPECT_THAT(download_batch(player, {moved}), ElementsAre("moved"));
  EXPECT_EQ(get_view_statistics().definition_read_count, 2);
}

}  // namespace
}  // namespace subspace
