import asyncio
import sys

from subspace import Client, Location, messages as v1

EARTH, FUEL, ORE = 4, 1, 2


async def main(address: str, alice_token: str, bob_token: str, operator_token: str) -> None:
    async with (Client(address, alice_token) as alice, Client(address, bob_token) as bob,
                Client(address, operator_token) as operator):
        await bob.sync(v1.Sync(player_id=alice.player_id))
        state = Location(EARTH, (9e6, 0, 0), (0, 6655, 0)).to_state()
        stamp, crew = bob.clock.get_stamp(), v1.Grant(player_ids=[bob.player_id])
        await alice.wait_until(lambda: alice.time >= stamp)
        hub = await alice.launch(v1.NewVessel(
            name="Hub", kind=v1.VESSEL_KIND_STATION, state=state, port_count=2,
            access=v1.AccessPolicy(docking=crew, merging=crew)), stamp)
        lab = await bob.launch(v1.NewVessel(name="Lab", state=state, port_count=3), stamp)
        await bob.dock(lab, hub, pose=v1.Pose(x_mm=4000))
        await bob.merge(lab, hub)

        price = [v1.Goods(good_id=ORE, quantity=3)]
        tug = await bob.launch(v1.NewVessel(name="Tug", state=state, cargo=price), stamp)
        await bob.dock(tug, hub, port=2)
        await operator.send(v1.SetVendorOffers(vessel_id=hub, offers=[
            v1.Offer(offer_id=1, gives=[v1.Goods(good_id=FUEL, quantity=10)], takes=price)]))

        # This write in Bob's future would make a Trade a PARADOX.
        await alice.warp_to(alice.time + 3_600_000)
        await alice.rename(hub, "Old Hub")
        station = (await bob.get_vessel(hub)).version.attributes
        await bob.purchase(tug, hub, station.vendor_offers[0])
        fuel = (await bob.get_vessel(tug)).version.attributes.cargo[0].quantity
        print(f"Bought {fuel} fuel at the {station.modules[0].name} of {station.name}")

asyncio.run(main(*sys.argv[1:]))
