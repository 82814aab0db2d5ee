#include <algorithm>
#include <deque>

#include "cluster/feed_shedding.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kSlowNode{2};

struct SlowNodeCase {
  SlowResource resource;
  uint32_t gateway_node_count;
};

// Three machines with one data node each, and pilots whose acknowledgements are timed.
class SlowNodeTest : public SimulatedClusterTest, public testing::WithParamInterface<SlowNodeCase> {
 protected:
  struct Pilot {
    BlockingClient& client;
    VesselId vessel;
  };

  SlowNodeTest() {
    options_.gateway_node_count = GetParam().gateway_node_count;
    options_.machine_label_count = 3;
    options_.loop.slow_disk_latency = {50ms, 50ms};
    options_.settings.set_shard_count(6);
    for (uint64_t id = 1; id <= 24; ++id) {
      ClientOptions options = make_client_options({PlayerId(id)});
      options.focus = make_surface_focus();
      BlockingClient& client = create_client(std::move(options));
      pilots_.push_back({client, client.launch(make_landed_vessel()).value()});
    }
    run_updates(5s);
  }

  void set_slow(NodeId data_node, bool is_slow) {
    for (const NodeId node : get_cluster().list_nodes()) {
      if (get_cluster().get_record(node).machine() != get_cluster().get_record(data_node).machine())
        continue;
      SimulatedMachine& machine = get_cluster().get_machine(node);
      const Duration delay = is_slow ? 50ms : 0ms;
      if (GetParam().resource == SlowResource::kDisk) {
        machine.set_disk_slow(is_slow);
      } else if (GetParam().resource == SlowResource::kCpu) {
        machine.get_loop().set_cpu_quota(is_slow ? 0.25 : 1);
      } else {
        simulation_.get_network().set_frame_faults(machine.get_host_name(),
                                                   {.extra_latency = {delay, delay}});
      }
    }
  }

  // Returns the longest wait for an acknowledgement, in milliseconds of virtual time.
  int64_t run_updates(Duration duration) {
    max_wait_ = {};
    for (; duration > 0s; duration -= 110ms) {
      for (Pilot& pilot : pilots_) {
        Client& client = pilot.client.get_client();
        v1::Request request =
            format_message("update <vessel_id: {} stamp: {}>", pilot.vessel, client.get_stamp());
        *request.mutable_update()->mutable_state() = make_landed_state();
        client.send(request, [this, start_time = simulation_.get_time()](const v1::Reply&) {
          max_wait_ = std::max(max_wait_, simulation_.get_time() - start_time);
        });
      }
      run_for(110ms);
    }
    return max_wait_ / 1ms;
  }

  const PeerRouter& get_router() {
    return get_cluster().find_node(NodeId(1))->get_context().router;
  }

  int count_leaderships(NodeId node) {
    int count = 0;
    for (uint16_t shard = 0; shard < 6; ++shard)
      count += int{get_router().find_leader(ShardId(shard)) == node};
    return count;
  }

  std::deque<Pilot> pilots_;
  Duration max_wait_{};
};

TEST_P(SlowNodeTest, LoadLeavesWithinTenSecondsAndReturns) {
  ASSERT_EQ(count_leaderships(kSlowNode), 2);
  set_slow(kSlowNode, true);
  run_updates(8s);
  EXPECT_EQ(get_router().get_slow_resource(kSlowNode), GetParam().resource);
  EXPECT_EQ(count_leaderships(kSlowNode), 0);
  run_updates(1s);
  EXPECT_LE(run_updates(20s), 25);
  for (Pilot& pilot : pilots_) EXPECT_TRUE(pilot.client.get_view().is_complete());

  set_slow(kSlowNode, false);
  EXPECT_LE(run_updates(30s), 50);
  EXPECT_EQ(get_router().get_slow_resource(kSlowNode), SlowResource::kNone);
  EXPECT_EQ(count_leaderships(kSlowNode), 2);
}

TEST_P(SlowNodeTest, NothingMovesIfAllNodesAreSlow) {
  for (const uint32_t id : {1, 2, 3}) set_slow(NodeId(id), true);
  for (int count = 0; count < 20; ++count) {
    run_updates(1s);
    for (const uint32_t id : {1, 2, 3}) {
      ASSERT_EQ(get_router().get_slow_resource(NodeId(id)), SlowResource::kNone);
      ASSERT_EQ(count_leaderships(NodeId(id)), 2);
    }
  }
}

using SlowLinkTest = SlowNodeTest;

TEST_P(SlowLinkTest, FeedsStayAwayWhileItsLinksAreReset) {
  set_slow(kSlowNode, true);
  run_updates(8s);
  const PeerRouter& router = get_cluster().find_node(kSlowNode)->get_context().router;
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(router.get_shed_level(kSlowNode), kMaxShedLevel);
    if (count % 20 == 0) {
      simulation_.get_network().reset_connections(
          get_cluster().get_machine(kSlowNode).get_host_name());
    }
    run_updates(110ms);
  }
}

TEST_P(SlowLinkTest, RemainingPlayerIsRedirectedEverySecond) {
  set_slow(kSlowNode, true);
  run_updates(8s);
  // As after a failover, the client declines the redirect of its login.
  connect_to_node({PlayerId(100)}, kSlowNode.value - 1);
  const GatewayStatistics& statistics =
      get_cluster().find_node(kSlowNode)->find_gateway_services()->gateway.get_statistics();
  for (int count = 0; count < 5; ++count) {
    const uint64_t redirect_count = statistics.redirect_count;
    run_for(1300ms);
    ASSERT_GT(statistics.redirect_count, redirect_count);
  }
}

INSTANTIATE_TEST_SUITE_P(DataNodes, SlowLinkTest,
                         testing::Values(SlowNodeCase{SlowResource::kNetwork, 0}));

// The viewers of the slow node replay flights from the store.
class SlowReadsTest : public SlowNodeTest {
 protected:
  SlowReadsTest() {
    for (Pilot& pilot : pilots_)
      EXPECT_GRANTED(pilot.client.warp_to(pilot.client.get_time() + 40s));
    run_updates(45s);
  }

  uint64_t count_served_feeds(NodeId node) {
    return get_cluster().find_node(node)->find_data_services()->scenes.get_statistics().feed_count;
  }

  BlockingClient& viewer_ = create_viewer();

 private:
  BlockingClient& create_viewer() {
    BlockingClient& viewer = connect_to_node({PlayerId(100)}, kSlowNode.value - 1);
    EXPECT_GRANTED(viewer.set_focus(make_surface_focus()));
    return viewer;
  }
};

TEST_P(SlowReadsTest, FeedsLeaveAndReturnWhilePlayersStay) {
  ASSERT_GT(count_served_feeds(kSlowNode), 0);
  set_slow(kSlowNode, true);
  run_updates(9s);
  for (int count = 0; count < 30; ++count) {
    ASSERT_EQ(get_router().get_slow_resource(kSlowNode), SlowResource::kDiskReads);
    ASSERT_EQ(count_served_feeds(kSlowNode), 0);
    ASSERT_FALSE(get_router().is_slow(kSlowNode));
    ASSERT_TRUE(viewer_.get_view().is_complete());
    run_updates(1s);
  }
  set_slow(kSlowNode, false);
  run_updates(25s);
  EXPECT_EQ(get_router().get_slow_resource(kSlowNode), SlowResource::kNone);
  EXPECT_GT(count_served_feeds(kSlowNode), 0);
}

TEST_P(SlowReadsTest, NoFeedMovesIfAllDisksAreSlow) {
  for (const uint32_t id : {1, 2, 3}) set_slow(NodeId(id), true);
  for (int count = 0; count < 20; ++count) {
    run_updates(1s);
    for (const uint32_t id : {1, 2, 3}) ASSERT_EQ(get_router().get_shed_level(NodeId(id)), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(DataNodes, SlowReadsTest,
                         testing::Values(SlowNodeCase{SlowResource::kDisk, 0}));

using CpuQuotaTest = SlowNodeTest;

TEST_P(CpuQuotaTest, LoadStaysAwayFromAQuotaThatOnlyLoadReveals) {
  set_slow(kSlowNode, true);
  run_updates(8s);
  bool was_throttled = true;
  for (Duration time{}; time < 60s; time += 110ms) {
    const bool is_throttled = get_cluster().is_generating_cpu_load(kSlowNode);
    if (std::exchange(was_throttled, is_throttled) != is_throttled)
      set_slow(kSlowNode, is_throttled);
    ASSERT_LE(run_updates(110ms), 25);
    ASSERT_EQ(get_router().get_slow_resource(kSlowNode), SlowResource::kCpu);
  }
  set_slow(kSlowNode, false);
  run_updates(11s);
  EXPECT_EQ(get_router().get_slow_resource(kSlowNode), SlowResource::kNone);
}

INSTANTIATE_TEST_SUITE_P(DataNodes, CpuQuotaTest,
                         testing::Values(SlowNodeCase{SlowResource::kCpu, 0}));

INSTANTIATE_TEST_SUITE_P(
    Resources, SlowNodeTest,
    testing::Values(SlowNodeCase{SlowResource::kDisk, 0}, SlowNodeCase{SlowResource::kNetwork, 0},
                    SlowNodeCase{SlowResource::kNetwork, 3}, SlowNodeCase{SlowResource::kCpu, 0},
                    SlowNodeCase{SlowResource::kCpu, 3}),
    [](const testing::TestParamInfo<SlowNodeCase>& info) {
      return fmt::format("Resource{}With{}Gateways", static_cast<int>(info.param.resource),
                         info.param.gateway_node_count);
    });

}  // namespace
}  // namespace subspace
