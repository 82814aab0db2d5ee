#include "simulated_fixture.h"

namespace subspace {
namespace {

using AttributeValidationTest = SimulatedClusterTest;

TEST_F(AttributeValidationTest, NoRequestGivesAShipAStandingOffer) {
  const std::string offer = "offers <offer_id: 1 is_standing: true takes <good_id: 1 quantity: 1>>";
  const v1::NewVessel ship = make_landed_vessel(0, offer);
  BlockingClient& player = create_player(1);
  const VesselId parent = player.launch(make_landed_vessel()).value();

  EXPECT_REFUSED(player.launch(ship), INVALID_ARGUMENT);
  EXPECT_REFUSED(player.separate(parent, make_landed_state(), ship), INVALID_ARGUMENT);
  EXPECT_REFUSED(player.call(format_message("set_offers <vessel_id: {} {}>", parent, offer)),
                 INVALID_ARGUMENT);
  v1::CreateVessels creation;
  *creation.add_vessels()->mutable_vessel() = ship;
  EXPECT_REFUSED(get_operator().call_operator(creation), INVALID_ARGUMENT);

  EXPECT_GRANTED(player.launch(make_station(offer)));
  EXPECT_GRANTED(player.separate(parent, make_landed_state(), make_station(offer)));
}

}  // namespace
}  // namespace subspace
