import asyncio
import sys

from subspace import Client, Location, RequestError, messages as v1

EARTH, FUEL = 4, 1


async def main(address: str, alice_token: str, bob_token: str) -> None:
    async with Client(address, alice_token) as alice, Client(address, bob_token) as bob:
        tanker = await alice.launch(v1.NewVessel(
            name="Tanker", state=Location(EARTH, (8e6, 0, 0), (0, 0, 7059)).to_state(),
            cargo=[v1.Goods(good_id=FUEL, quantity=100)], access=v1.AccessPolicy(hides_cargo=True)))
        try:
            await alice.update(tanker, Location(EARTH, (4e7, 0, 0), (0, 3157, 0)).to_state())
        except RequestError as error:
            print(v1.ErrorCode.Name(error.code))

        await bob.sync(v1.Sync(player_id=alice.player_id))
        scout = await bob.launch(v1.NewVessel(
            name="Scout", state=Location(EARTH, (-8e6, 0, 0), (0, 0, 7059)).to_state()))
        page = await bob.list_vessels(v1.ListVessels(
            body_id=EARTH, kinds=[v1.VESSEL_KIND_SHIP], inclination_deg=v1.Bounds(min=80, max=100)))
        print(sorted(record.version.attributes.name for record in page.vessels))
        for approach in await bob.find_approaches(v1.FindApproaches(
                vessel_id=scout, duration_ms=3_600_000, max_distance_m=10_000)):
            other = approach.vessel.version.attributes
            minutes = (approach.time - approach.vessel.time) / 60_000
            print(f"{other.name} passes in {minutes:.0f} min, with cargo {list(other.cargo)}")

asyncio.run(main(*sys.argv[1:]))
