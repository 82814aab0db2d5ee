#include "simulated_fixture.h"

namespace subspace {
namespace {

using BufferIsolationTest = SimulatedClusterTest;

TEST_F(BufferIsolationTest, UnreadLandingsOfACrowdDelayNoSmallLanding) {
  options_.data_node_count = 1;
  options_.node.gateway.output_budget_bytes = 100'000;
  v1::NewVessel vessel;
  *vessel.mutable_state() = make_landed_state(0, std::string(1024, 'x'));
  import_vessels(std::vector(256, vessel));
  BlockingClient& bystander = create_player(1);
  const auto slow_reader = connect_raw_player(2);
  slow_reader->get_connection().set_reading_paused(true);
  v1::Request request = format_message("request_id: 1");
  *request.mutable_set_focus()->mutable_focus() = make_surface_focus();
  const Gateway& gateway = get_cluster().find_node(NodeId(1))->find_gateway_services()->gateway;
  const BufferAdmission& buffers = gateway.get_context().buffers;
  ASSERT_TRUE(poll_until([&] {
    slow_reader->send_requests({request});
    run_for(100ms);
    return buffers.is_exhausted(BufferPool::kOutput);
  }));

  v1::Focus antipode = make_surface_focus();
  antipode.mutable_surface_point()->set_x_mm(-antipode.surface_point().x_mm());
  EXPECT_GRANTED(bystander.set_focus(antipode));
  EXPECT_TRUE(buffers.is_exhausted(BufferPool::kOutput));
  EXPECT_GRANTED(bystander.set_focus(make_surface_focus()));
  EXPECT_EQ(gateway.get_context().statistics.disconnect_counts[v1::SLOW_READER], 1);
}

TEST_F(BufferIsolationTest, LargeDefinitionForAShardWithoutAQuorumIsRefused) {
  options_.data_node_count = 6;
  options_.settings.set_shard_count(12);
  std::vector<std::pair<BlockingClient*, VesselId>> pilots;
  for (uint64_t id = 1; id <= 24; ++id) {
    BlockingClient& player = connect_to_node({PlayerId(id)}, 0);
    pilots.emplace_back(
        &player,
        player.launch(make_landed_vessel(0, "access <piloting <everyone: true>>")).value());
  }
  get_cluster().kill_node(NodeId(5));
  get_cluster().kill_node(NodeId(6));
  run_for(5s);
  const auto is_connected = [](const auto& pilot) {
    return pilot.first->get_client().is_connected();
  };
  const auto available = std::ranges::find_if(pilots, is_connected);
  const auto unavailable = std::ranges::find_if_not(pilots, is_connected);
  ASSERT_TRUE(available != pilots.end() && unavailable != pilots.end());

  const std::string definition(100'000, 'x');
  EXPECT_REFUSED(available->first->change_definition(unavailable->second, definition), UNAVAILABLE);
  EXPECT_GRANTED(available->first->change_definition(available->second, definition));
}

}  // namespace
}  // namespace subspace
