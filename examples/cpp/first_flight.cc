#include "client/blocking_client.h"

using namespace subspace;

int main(int argc, char** argv) try {
  if (argc != 4) throw std::invalid_argument("usage: first_flight ADDRESS TOKEN TOKEN");
  const ClientRuntime runtime = make_tcp_runtime();
  BlockingClient alice(runtime, {.addresses = {argv[1]}, .token = argv[2]});
  BlockingClient bob(runtime, {.addresses = {argv[1]}, .token = argv[3]});

  alice.warp_to(alice.get_time() + 1h).value();
  auto depot = parse_message<v1::NewVessel>(R"(
      name: "Depot" kind: VESSEL_KIND_STATION port_count: 1 cargo { good_id: 1 quantity: 100 }
      access { docking { everyone: true } trading { everyone: true } }
      offers { offer_id: 1 gives { good_id: 1 quantity: 10 } takes { good_id: 2 quantity: 3 } })");
  *depot.mutable_state() = make_vessel_state(kEarth, {{7e6, 0, 0}, {0, 7546, 0}});
  const VesselId depot_id = alice.launch(depot).value();

  bob.sync_to_player(alice.get_player_id()).value();
  bob.set_focus(depot_id).value();
  const UniverseTime stamp = bob.get_stamp();
  const Location location = bob.get_view().locate_vessel(depot_id, stamp).value();
  auto tug = parse_message<v1::NewVessel>("name: 'Tug' cargo { good_id: 2 quantity: 3 }");
  *tug.mutable_state() = make_vessel_state(location.body, location.state);
  const VesselId tug_id = bob.launch(tug, stamp).value();
  bob.dock(tug_id, depot_id).value();
  bob.trade(tug_id, depot_id, bob.get_view().find_vessel(depot_id)->attributes().offers(0)).value();

  const uint64_t fuel = bob.get_vessel(tug_id)->version().attributes().cargo(0).quantity();
  alice.join_channel(make_channel("traffic")).value();
  bob.send_chat(make_channel("traffic"), fmt::format("Bought {} fuel", fuel)).value();
  fmt::print("{}\n", alice.receive_chat()->text());
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
