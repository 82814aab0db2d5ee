#include "simulated_fixture.h"

namespace subspace {
namespace {

constexpr const char* kShop =
    "cargo <good_id: 1 quantity: 777> offers <offer_id: 1 is_standing: true gives <good_id: 1 "
    "quantity: 100> "
    "takes <good_id: 2 quantity: 1>>";

using PrivacyTest = SimulatedClusterTest;

v1::NewVessel make_hidden_shop() {
  v1::NewVessel shop = make_station(kShop);
  shop.mutable_access()->set_hides_cargo(true);
  shop.mutable_access()->mutable_piloting()->add_player_ids(3);
  return shop;
}

TEST_F(PrivacyTest, OnlyTheOwnerAndNamedPilotsReceiveAHiddenCargo) {
  BlockingClient& owner = create_player(1, 0, make_surface_focus());
  const VesselId shop = owner.launch(make_hidden_shop()).value();
  const VesselId neighbour = owner.launch(make_landed_vessel(10)).value();
  for (const uint64_t player_id : {2, 3}) {
    BlockingClient& player = create_player(player_id, 1, make_surface_focus());
    EXPECT_GRANTED(player.track({shop}));
    EXPECT_GRANTED(
        call_operator("grant_goods <vessel_id: {} goods <good_id: 1 quantity: 1>>", shop));
    run_for(2s);
    const v1::Reply stale =
        player.call(format_message("rename <vessel_id: {} expected_sequence: 1>", shop));
    ASSERT_EQ(stale.error().code(), v1::STALE);
    const auto search = format_message<v1::FindApproaches>(
        "vessel_id: {} duration_ms: 1 max_distance_m: 99", neighbour);
    for (const v1::VesselVersion& version :
         {*player.get_view().find_vessel(shop), *player.get_view().find_tracked_vessel(shop),
          player.get_vessel(shop)->version(), stale.error().current_version(),
          player.list_vessels(format_message<v1::ListVessels>("owner_id: 1"))->vessels(0).version(),
          player.find_approaches(search)->approaches(0).vessel().version()}) {
      EXPECT_EQ(version.attributes().offers_size(), 1);
      EXPECT_EQ(version.attributes().cargo_size(), player_id == 3 ? 1 : 0);
    }
  }
  EXPECT_EQ(owner.get_view().find_vessel(shop)->attributes().cargo(0).quantity(), 779);
}

TEST_F(PrivacyTest, RefusedTradeTellsNoQuantityAndNothingToABuyerWhoCannotPay) {
  BlockingClient& owner = create_player(1);
  const VesselId shop = owner.launch(make_hidden_shop()).value();
  EXPECT_GRANTED(owner.release_control(shop));
  BlockingClient& buyer = create_player(2, 1);
  const VesselId ship =
      buyer.launch(make_landed_vessel(0, "cargo <good_id: 2 quantity: 8>")).value();
  const v1::Offer offer = make_hidden_shop().offers(0);
  EXPECT_EQ(buyer.trade(ship, shop, offer, 9).error().vessel_id(), ship.value);
  const v1::Error error = buyer.trade(ship, shop, offer, 8).error();
  EXPECT_EQ(error.vessel_id(), shop.value);
  EXPECT_THAT(error.message(), testing::EndsWith("the hidden cargo lacks the goods"));
  EXPECT_GRANTED(buyer.trade(ship, shop, offer, 7));
}

TEST_F(PrivacyTest, NoPageOrCursorOfAStrangerNamesAnUnlistedVessel) {
  BlockingClient& owner = create_player(1);
  std::vector<VesselId> hidden;
  std::vector<VesselId> listed;
  for (int index = 0; index < 20; ++index) {
    const bool is_listed = index == 7 || index == 12;
    (is_listed ? listed : hidden)
        .push_back(
            owner.launch(make_landed_vessel(index, is_listed ? "" : "access <is_unlisted: true>"))
                .value());
  }
  BlockingClient& stranger = create_player(2, 1);
  for (const Duration delay : {0s, 30s}) {
    run_for(delay);
    for (const char* filter : {"owner_id: 1", "body_id: 4", "body_id: 4 kinds: VESSEL_KIND_SHIP"}) {
      auto request = format_message<v1::ListVessels>("{} limit: 3", filter);
      std::vector<VesselId> found;
      do {
        const v1::VesselPage page = stranger.list_vessels(request).value();
        for (const auto& record : page.vessels()) found.emplace_back(record.version().vessel_id());
        request.set_after_vessel_id(page.next_after_vessel_id());
        EXPECT_EQ(std::ranges::count(hidden, VesselId(page.next_after_vessel_id())), 0);
      } while (request.after_vessel_id() != 0);
      EXPECT_EQ(found, listed) << filter;
      EXPECT_EQ(list_vessel_ids(owner, filter).size(), 20);
    }
  }
  const auto search = format_message<v1::FindApproaches>(
      "vessel_id: {} duration_ms: 1 max_distance_m: 99 limit: 1", listed[0]);
  EXPECT_EQ(stranger.find_approaches(search)->approaches(0).vessel().version().vessel_id(),
            listed[1].value);
  EXPECT_NEAR(owner.find_approaches(search)->approaches(0).distance_m(), 1, 0.01);
}

}  // namespace
}  // namespace subspace
