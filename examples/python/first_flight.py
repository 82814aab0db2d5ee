import asyncio
import sys

from subspace import Client, Location, messages as v1

EARTH, FUEL, ORE = 4, 1, 2


async def main(address: str, alice_token: str, bob_token: str) -> None:
    async with Client(address, alice_token) as alice, Client(address, bob_token) as bob:
        await alice.warp_to(alice.time + 3_600_000)
        everyone, price = v1.Grant(everyone=True), [v1.Goods(good_id=ORE, quantity=3)]
        depot = await alice.launch(v1.NewVessel(
            name="Depot", kind=v1.VESSEL_KIND_STATION, port_count=1,
            state=Location(EARTH, (7e6, 0, 0), (0, 7546, 0)).to_state(),
            cargo=[v1.Goods(good_id=FUEL, quantity=100)],
            offers=[v1.Offer(offer_id=1, gives=[v1.Goods(good_id=FUEL, quantity=10)], takes=price)],
            access=v1.AccessPolicy(docking=everyone, trading=everyone)))

        await bob.sync(v1.Sync(player_id=alice.player_id, focus=v1.Focus(vessel_id=depot)))
        stamp = bob.clock.get_stamp()
        location = bob.view.locate_vessel(depot, stamp)
        assert location is not None
        tug = await bob.launch(
            v1.NewVessel(name="Tug", state=location.to_state(), cargo=price), stamp)
        await bob.dock(tug, depot)
        await bob.trade(tug, depot, bob.view.vessels[depot].attributes.offers[0])

        fuel = (await bob.get_vessel(tug)).version.attributes.cargo[0].quantity
        await alice.join_channel(v1.Channel(name="traffic"))
        await bob.send_chat(v1.Channel(name="traffic"), f"Bought {fuel} fuel")
        print((await alice.receive_chat()).text)

asyncio.run(main(*sys.argv[1:]))
