#include "checker_fixture.h"

namespace subspace::checker {
namespace {

TestVersion make_private_version(const std::string& access) {
  return {7,     2, 2000, 0, "write_kind: WRITE_KIND_SET_ACCESS actor_id: 1 state_age_ms: 1000",
          access};
}

std::string make_record(const std::string& version) {
  return version +
         " status: VESSEL_STATUS_LANDED time: 2000 motion { body_id: 4 is_landed: true z_mm: "
         "6371000000 }";
}

TEST_P(CheckerTest, StrangerReceivesNoHiddenCargo) {
  const std::string access = "access { hides_cargo: true }";
  call(1, "set_access { vessel_id: 7 " + access + " }",
       "write { vessel_id: 7 sequence: 2 stamp: 2000 }");
  log_in(2, 2000);
  std::string version = make_private_version(access).to_text("version");
  const std::string_view cargo = "cargo { good_id: 1 quantity: 10 }";
  if (!is_faulty()) version.erase(version.find(cargo), cargo.size());
  call(2, "get_vessel { vessel_id: 7 }", "vessel {" + make_record(version) + "}");
  expect_violations({"durable"}, {get_launch(), make_private_version(access)});
}

TEST_P(CheckerTest, StrangerListsNoUnlistedVessel) {
  const std::string access = "access { is_unlisted: true }";
  call(1, "set_access { vessel_id: 7 " + access + " }",
       "write { vessel_id: 7 sequence: 2 stamp: 2000 }");
  log_in(2, 2000);
  const std::string record =
      "vessels {" + make_record(make_private_version(access).to_text("version")) + "}";
  call(2, "list_vessels { owner_id: 1 }", "vessels {" + (is_faulty() ? record : "") + "}");
  expect_violations({"complete-view"}, {get_launch(), make_private_version(access)});
}

TEST_P(CheckerTest, SearchLacksNoCloserVessel) {
  const TestVersion twin = launch_vessel(8, 0);
  const TestVersion neighbour = launch_vessel(9, is_faulty() ? 900 : 1100);
  call(1, "find_approaches { vessel_id: 7 duration_ms: 1000 max_distance_m: 1000 }",
       "approaches { approaches { time: 2000 vessel {" + make_record(twin.to_text("version")) +
           "} } }");
  expect_violations({"complete-view"}, {get_launch(), twin, neighbour});
}

// A landed vessel may move 125.05 m in the second after its launch.
class AuthorityTest : public CheckerTest {
 protected:
  AuthorityTest() { apply_settings("max_acceleration_m_s2: 30"); }

  void apply_settings(const std::string& text) {
    settings = text;
    log_in(1, 2000);
    log_in(kOperator, 0);
  }

  void set_service_role(bool is_service) {
    call(kOperator,
         fmt::format("operator_request {{ change_account {{ player_id: 1 is_service: {} }} }}",
                     is_service),
         "operator_result {}");
  }

  void check_refusal(const std::string& request, const std::string& code = "UNREACHABLE") {
    call(1, request, "error { code: " + code + " }");
    expect_violations({"true-refusal"}, {get_launch()});
  }
};

INSTANTIATE_TEST_SUITE_P(Histories, AuthorityTest, testing::Bool());

TEST_P(AuthorityTest, ExemptionEndsWithTheRole) {
  set_service_role(true);
  if (is_faulty()) set_service_role(false);
  expect_violations({"write-rules"}, {get_launch(), update_vessel(2, 2000, 127)});
}

TEST_P(AuthorityTest, ExemptionDoesNotPrecedeTheRole) {
  if (!is_faulty()) set_service_role(true);
  const TestVersion jump = update_vessel(2, 2000, 127);
  set_service_role(true);
  expect_violations({"write-rules"}, {get_launch(), jump});
}

TEST_P(AuthorityTest, ReachableStateIsNotRefused) {
  check_refusal(make_update(7, 2000, is_faulty() ? 123 : 127));
}

TEST_P(AuthorityTest, ReachableLegIsNotRefused) {
  check_refusal(
      make_update(7, 2000, 0,
                  fmt::format("flight_plan {{ legs {{ start_time: 3000 motion {{ body_id: "
                              "4 is_landed: true x_mm: {} z_mm: 6371000000 }} }} }}",
                              is_faulty() ? 123'000 : 127'000)));
}

TEST_P(AuthorityTest, PartMayStartAtTheDockingDistance) {
  check_refusal(fmt::format("separate {{ vessel_id: 7 stamp: 2000 {} part {{ {} }} }}",
                            make_state(0), make_state(is_faulty() ? 323 : 327)));
}

TEST_P(AuthorityTest, ServiceIsNotRefused) {
  set_service_role(is_faulty());
  check_refusal(make_update(7, 2000, 127));
}

TEST_P(AuthorityTest, RuleThatIsOffRefusesNothing) {
  if (is_faulty()) apply_settings("");
  check_refusal(make_update(7, 2000, 127));
}

TEST_P(AuthorityTest, LaunchAtASiteIsNotRefused) {
  apply_settings("launch_sites { body_id: 4 latitude_deg: 90 radius_m: 100 }");
  check_refusal("launch { stamp: 2000 vessel {" + make_state(is_faulty() ? 98 : 102) + "}}");
}

TEST_P(AuthorityTest, OnlyAWreckIsCrashed) {
  apply_settings("are_crashes_final: true");
  // The state is 1 km above the pole, and falls for 14 s.
  check_refusal(
      fmt::format("update {{ vessel_id: 7 stamp: 2000 state {{ motion {{ body_id: 4 z_mm: "
                  "6372000000 }} }} flight_plan {{ legs {{ start_time: {} motion {{ body_id: 4 "
                  "is_landed: true z_mm: 6371000000 }} }} }} }}",
                  is_faulty() ? 12'000 : 22'000),
      "CRASHED");
}

}  // namespace
}  // namespace subspace::checker
