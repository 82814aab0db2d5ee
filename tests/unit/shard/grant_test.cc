#include "unit/shard/test_universe.h"

namespace subspace {
namespace {

constexpr std::string_view kCargo = "cargo < good_id: 1 quantity: 100 >";

class GrantTest : public TestUniverse {
 protected:
  // The guest accepts their own offer, which gives nothing, with `vessel` as the visitor.
  v1::ErrorCode pay_guest_from(VesselId vessel) {
    constexpr std::string_view kOffer = "offer_id: 1 takes < good_id: 1 quantity: 100 >";
    const VesselId tug = launch(guest_, fmt::format("offers < {} >", kOffer));
    return run_text(guest_, "trade < visitor_id: {} host_id: {} offer < {} > lot_count: 1 >",
                    vessel, tug, kOffer);
  }

  VesselId launch_with_access(std::string_view access_text) {
    return launch_unpiloted(owner_, fmt::format("{} access < {} >", kCargo, access_text));
  }

  void change_groups(std::string_view change_text) {
    const std::string request =
        fmt::format("change_account < player_id: {} {} >", guest_.id, change_text);
    EXPECT_FALSE(run_operator(guest_.shard, request).has_error());
  }

  TestPlayer owner_ = add_player(0);
  TestPlayer guest_ = add_player(1);
};

TEST_F(GrantTest, PayingWithCargoNeedsThePilotingGrantAndAnEntryInTheTradingGrant) {
  change_groups("add_group_ids: 7");
  for (const std::string& access :
       {std::string("docking < everyone: true > trading < everyone: true >"),
        std::string("trading < group_ids: 7 >"),
        fmt::format("trading < player_ids: {} >", guest_.id),
        std::string("piloting < everyone: true > trading < everyone: true >"),
        std::string("piloting < group_ids: 7 > trading < everyone: true >"),
        std::string("piloting < group_ids: 7 >")}) {
    const VesselId vessel = launch_with_access(access);
    EXPECT_EQ(pay_guest_from(vessel), v1::PERMISSION_DENIED) << access;
    EXPECT_EQ(get_quantity(vessel, 1), 100U) << access;
  }
  const VesselId vessel =
      launch_with_access("piloting < everyone: true > trading < group_ids: 7 >");
  EXPECT_EQ(pay_guest_from(vessel), kAccepted);
  EXPECT_EQ(get_quantity(vessel, 1), 0U);
}

TEST_F(GrantTest, StationOfVersion2IsProtectedOnceTheRulesChange) {
  command_version_ = 2;
  const VesselId emptied = launch_with_access("trading < everyone: true >");
  const VesselId station = launch_with_access("trading < everyone: true >");
  EXPECT_EQ(pay_guest_from(emptied), kAccepted);
  reload_all();
  command_version_ = 3;
  EXPECT_EQ(pay_guest_from(station), v1::PERMISSION_DENIED);
}

TEST_F(GrantTest, DockingAndTradingGrantsAllowNoOtherWrite) {
  const VesselId station =
      launch_with_access("docking < everyone: true > trading < everyone: true >");
  for (const char* kind : {"remove", "take_control", "change_definition", "set_offers",
                           "set_access", "transfer_ownership", "rename", "discard_cargo"}) {
    EXPECT_EQ(run_text(guest_, "{} < vessel_id: {} >", kind, station), v1::PERMISSION_DENIED)
        << kind;
  }
  EXPECT_EQ(run_text(guest_, "dock < visitor_id: {} host_id: {} >", station,
                     launch(guest_, "port_count: 1")),
            v1::PERMISSION_DENIED);
  EXPECT_EQ(find_head(station)->sequence, 1U);
}

}  // namespace
}  // namespace subspace
