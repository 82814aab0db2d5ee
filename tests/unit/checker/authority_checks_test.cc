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

}  // namespace
}  // namespace subspace::checker
