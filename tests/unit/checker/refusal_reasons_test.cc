#include "checker_fixture.h"

namespace subspace::checker {
namespace {

// Player 1 owns and pilots vessels 7 and 8.
class RefusalTest : public CheckerTest {
 protected:
  RefusalTest() { log_in(2, 2000); }

  void check_refusal(const std::string& request, const std::string& code, uint64_t player_id = 1) {
    call(player_id, request, "error { code: " + code + " }");
    expect_violations({"true-refusal"}, {get_launch(), host_});
  }

  void dock_unless_faulty() {
    if (is_faulty()) return;
    send(1, "dock { visitor_id: 7 host_id: 8 }");
    read_back(to_text({make_paired_version(7, 8, "DOCK", "host_id: 8"),
                       make_paired_version(8, 7, "DOCK", "occupied_ports { visitor_id: 7 }")}));
  }

 private:
  TestVersion host_ = launch_vessel(8, 0);
};

INSTANTIATE_TEST_SUITE_P(CorrectAndFaulty, RefusalTest, testing::Bool());

TEST_P(RefusalTest, InvalidStamp) {
  check_refusal(make_update(7, is_faulty() ? 2000 : 2001, 5), "INVALID_STAMP");
}

TEST_P(RefusalTest, TargetInPast) {
  check_refusal(fmt::format("sync {{ subspace_id: {} }}", is_faulty() ? 2000 : 1999),
                "TARGET_IN_PAST");
}

TEST_P(RefusalTest, Warping) {
  if (!is_faulty()) send(1, "warp { rate: 10 }");
  check_refusal("dock { visitor_id: 7 host_id: 8 }", "WARPING");
}

TEST_P(RefusalTest, Piloted) {
  check_refusal("take_control { vessel_id: 7 }", "PILOTED", is_faulty() ? 1 : 2);
}

TEST_P(RefusalTest, PermissionDenied) {
  check_refusal("remove { vessel_id: 7 }", "PERMISSION_DENIED", is_faulty() ? 1 : 2);
}

TEST_P(RefusalTest, Docked) {
  dock_unless_faulty();
  check_refusal("remove { vessel_id: 8 }", "DOCKED");
}

TEST_P(RefusalTest, PortOccupied) {
  dock_unless_faulty();
  check_refusal("dock { visitor_id: 9 host_id: 8 }", "PORT_OCCUPIED");
}

TEST_P(RefusalTest, InsufficientGoods) {
  check_refusal(fmt::format("trade {{ visitor_id: 7 host_id: 8 lot_count: {} offer {{ gives {{ "
                            "good_id: 1 quantity: 2 }} }} }}",
                            is_faulty() ? 5 : 6),
                "INSUFFICIENT_GOODS");
}

}  // namespace
}  // namespace subspace::checker
