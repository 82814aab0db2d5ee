#include "process_fixture.h"
#include "simulated_fixture.h"

namespace subspace {
namespace {

using testing::ElementsAre;

using RepairProcessTest = ProcessClusterTest;
using RepairTest = SimulatedClusterTest;

TEST_F(RepairProcessTest, EventStreamAccountsForAllCargoOfARepairedVessel) {
  BlockingClient& owner = create_player(1);
  const VesselId station = owner.launch(make_station()).value();
  const VesselId ship =
      owner.launch(make_landed_vessel(10, "cargo <good_id: 1 quantity: 10>")).value();
  EXPECT_GRANTED(owner.rename(ship, "offensive"));
  EXPECT_GRANTED(owner.discard_cargo(ship, {make_goods(1, 2)}));
  EXPECT_GRANTED(owner.dock(ship, station));

  EXPECT_GRANTED(call_operator("rename_vessel <vessel_id: {} name: 'neutral'>", ship));
  EXPECT_GRANTED(call_operator("take_goods <vessel_id: {} goods <good_id: 1 quantity: 3>>", ship));
  EXPECT_REFUSED(call_operator("remove_vessel <vessel_id: {}>", ship), DOCKED);
  EXPECT_GRANTED(call_operator("undock_vessel <visitor_id: {} host_id: {}>", ship, station));
  EXPECT_GRANTED(call_operator("remove_vessel <vessel_id: {}>", ship));

  std::vector<v1::WriteKind> kinds;
  std::vector<int64_t> quantity_changes;
  const v1::EventPage page = call_operator("read_events <>")->events();
  for (const v1::VesselEvent& event : page.events()) {
    if (event.version().vessel_id() != ship.value) continue;
    kinds.push_back(event.version().write_kind());
    for (const v1::CargoChange& change : event.cargo_changes()) {
      quantity_changes.push_back(change.quantity_change());
    }
  }
  EXPECT_THAT(
      kinds, ElementsAre(v1::WRITE_KIND_LAUNCH, v1::WRITE_KIND_RENAME, v1::WRITE_KIND_DISCARD_CARGO,
                         v1::WRITE_KIND_DOCK, v1::WRITE_KIND_RENAME, v1::WRITE_KIND_TAKE_GOODS,
                         v1::WRITE_KIND_UNDOCK, v1::WRITE_KIND_REMOVE));
  EXPECT_THAT(quantity_changes, ElementsAre(10, -2, -3, -5));
}

TEST_F(RepairTest, AnnouncementComesFromNoPlayer) {
  BlockingClient& player = create_player(1);
  EXPECT_GRANTED(player.join_channel(make_announcements_channel()));
  EXPECT_REFUSED(player.send_chat(make_announcements_channel(), "forged"), PERMISSION_DENIED);
  EXPECT_GRANTED(call_operator("announce <text: 'restart at noon'>"));
  run_for(1s);
  ASSERT_EQ(player.get_chat_messages().size(), 1);
  EXPECT_EQ(player.get_chat_messages().front().text(), "restart at noon");
  EXPECT_EQ(player.get_chat_messages().front().sender_id(), 0);
}

TEST_F(RepairTest, RemovedHostOutlastsAVisitorThatDetachesLater) {
  BlockingClient& owner = create_player(1);
  BlockingClient& guest = create_player(2);
  const VesselId station = owner.launch(make_station()).value();
  const VesselId ship = guest.launch(make_landed_vessel(10)).value();
  EXPECT_GRANTED(guest.dock(ship, station));
  EXPECT_GRANTED(guest.warp_to(get_day_start(2)));
  EXPECT_GRANTED(guest.detach(ship));

  EXPECT_GRANTED(call_operator("remove_vessel <vessel_id: {}>", station));
  EXPECT_EQ(list_versions(station).back().write_kind(), v1::WRITE_KIND_REMOVE);
  EXPECT_EQ(list_versions(station).back().stamp(), list_versions(ship).back().stamp());
}

}  // namespace
}  // namespace subspace
