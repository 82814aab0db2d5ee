#include <algorithm>
#include <deque>

#include "simulated_fixture.h"

namespace subspace {
namespace {

// Four machines with three nodes each, and pilots who see each other.
class CleanStopTest : public SimulatedClusterTest {
 protected:
  static constexpr Duration kSampleInterval = 20ms;

  struct Pilot {
    BlockingClient& client;
    VesselId vessel;
    // For how long an update has been unanswered, and the view has been missing.
    Duration write_gap{};
    Duration view_gap{};
  };

  CleanStopTest() {
    options_.data_node_count = 8;
    options_.gateway_node_count = 4;
    options_.machine_label_count = 4;
    options_.settings.set_shard_count(16);
  }

  void add_pilots(bool follows_redirects) {
    for (uint64_t id = 1; id <= 24; ++id) {
      ClientOptions options = make_client_options({PlayerId(id)});
      options.focus = make_surface_focus();
      options.follows_redirects = follows_redirects;
      BlockingClient& client = create_client(std::move(options));
      pilots_.push_back({client, client.launch(make_landed_vessel()).value()});
    }
    run_for(1s);
  }

  void sample_gaps() {
    run_for(kSampleInterval);
    const bool is_update_due = ++sample_count_ % 5 == 0;
    for (Pilot& pilot : pilots_) {
      Client& client = pilot.client.get_client();
      pilot.write_gap = client.get_unanswered_count() > 0 ? pilot.write_gap + kSampleInterval : 0s;
      const bool has_view = client.is_connected() && pilot.client.get_view().is_complete();
      pilot.view_gap = has_view ? 0s : pilot.view_gap + kSampleInterval;
      max_gap_ = std::max({max_gap_, pilot.write_gap, pilot.view_gap});
      if (!is_update_due || pilot.write_gap > 0s) continue;
      v1::Request request =
          format_message("update <vessel_id: {} stamp: {}>", pilot.vessel, client.get_stamp());
      *request.mutable_update()->mutable_state() = make_landed_state();
      client.send(request, [](const v1::Reply& reply) { EXPECT_GRANTED(reply); });
    }
  }

  void restart_machine(const std::string& machine) {
    std::vector<NodeId> nodes = get_cluster().list_nodes();
    std::erase_if(nodes,
                  [&](NodeId node) { return get_cluster().get_record(node).machine() != machine; });
    size_t stopped_count = 0;
    for (const NodeId node : nodes) {
      get_cluster().find_node(node)->prepare_shutdown([&, node] {
        const Gateway& gateway = get_cluster().find_node(node)->find_gateway_services()->gateway;
        EXPECT_EQ(gateway.get_statistics().player_count, 0);
        ++stopped_count;
        get_cluster().get_machine(node).kill_process();
      });
      EXPECT_THAT(get_cluster().find_node(node)->check_local_readiness(), FailsWith("stopping"));
    }
    for (int count = 0; count < 500 && stopped_count < nodes.size(); ++count) sample_gaps();
    ASSERT_EQ(stopped_count, nodes.size());
    for (const NodeId node : nodes) SUBSPACE_ASSERT_OK(get_cluster().restart_node(node));
    for (int count = 0; count < 500 && !get_cluster().check_readiness().ok(); ++count) {
      sample_gaps();
    }
    SUBSPACE_ASSERT_OK(get_cluster().check_readiness());
  }

  // Returns the longest gap of any pilot.
  Milliseconds restart_each_machine() {
    for (uint32_t id = 1; id <= 4; ++id) {
      restart_machine(get_cluster().get_record(NodeId(id)).machine());
    }
    for (int count = 0; count < 60; ++count) sample_gaps();
    run_for(1s);
    return std::chrono::ceil<Milliseconds>(max_gap_);
  }

 private:
  std::deque<Pilot> pilots_;
  int sample_count_ = 0;
  Duration max_gap_{};
};

TEST_F(CleanStopTest, RestartOfEachMachineInterruptsNobodyForLongerThanALanding) {
  add_pilots(/*follows_redirects=*/true);
  EXPECT_LE(restart_each_machine().count(), 250);
}

TEST_F(CleanStopTest, ClientsThatFollowNoRedirectsAreInterruptedForLessThanASecond) {
  add_pilots(/*follows_redirects=*/false);
  EXPECT_LT(restart_each_machine().count(), 1000);
}

TEST_F(CleanStopTest, StopOfAllNodesWaitsForNoHandover) {
  add_pilots(/*follows_redirects=*/true);
  size_t stopped_count = 0;
  for (const NodeId node : get_cluster().list_nodes()) {
    get_cluster().find_node(node)->prepare_shutdown([&] { ++stopped_count; });
  }
  EXPECT_TRUE(wait_until([&] { return stopped_count == 12; }, 1s));
}

}  // namespace
}  // namespace subspace
