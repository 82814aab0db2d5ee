#include "simulated_fixture.h"

namespace subspace {
namespace {

constexpr NodeId kAbsentNode{3};
constexpr NodeId kRestartedNode{2};

class RestartDuringAbsenceTest : public SimulatedClusterTest {
 protected:
  void restart_node_and_expect_service() {
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(kRestartedNode));
    const auto is_ready = [&] {
      return get_cluster().find_node(kRestartedNode)->check_readiness().ok();
    };
    ASSERT_TRUE(wait_until(is_ready, 5s));
    EXPECT_GRANTED(connect_to_node({PlayerId(2)}, 1).launch(make_landed_vessel()));
    SUBSPACE_ASSERT_OK(get_cluster().restart_node(kAbsentNode));
    SUBSPACE_EXPECT_OK(get_cluster().wait_until_ready());
  }
};

TEST_F(RestartDuringAbsenceTest, CrashSoonAfterAnotherCrash) {
  get_cluster().kill_node(kAbsentNode);
  run_for(1s);
  get_cluster().cut_power(kRestartedNode);
  restart_node_and_expect_service();
}

TEST_F(RestartDuringAbsenceTest, OldDiskLongAfterAPowerLoss) {
  const DiskImage image = get_cluster().get_machine(kRestartedNode).get_disk().save_image();
  get_cluster().cut_power(kAbsentNode);
  run_for(12s);
  get_cluster().kill_node(kRestartedNode);
  get_cluster().get_machine(kRestartedNode).get_disk().restore_image(image);
  restart_node_and_expect_service();
}

TEST_F(RestartDuringAbsenceTest, CleanStopSoonAfterAPowerLoss) {
  get_cluster().cut_power(kAbsentNode);
  run_for(2s);
  bool has_stopped = false;
  get_cluster().find_node(kRestartedNode)->prepare_shutdown([&] { has_stopped = true; });
  ASSERT_TRUE(wait_until([&] { return has_stopped; }, 5s));
  get_cluster().kill_node(kRestartedNode);
  restart_node_and_expect_service();
}

}  // namespace
}  // namespace subspace
