"""A driver's client on a cluster, with a proxy of its own before each node."""

import asyncio
import itertools
import traceback

import pytest

from driver import wait_until
from local_cluster import make_vessel
from proxy import Proxy
from subspace import messages as v1

_player_ids = itertools.count(1_000_000)


class Player:
    def __init__(self, driver, cluster):
        self.driver = driver
        self.cluster = cluster
        self.player_id = next(_player_ids)
        self.channel = v1.Channel(name=f"log-{self.player_id}")
        self.token = cluster.sign_player_token(self.player_id)
        self.authority = getattr(cluster, "authority", b"")
        schemes = ("ws", "wss") if driver.sdk.uses_websocket else ("tcp", "tls")
        self.origin = f"{schemes[1]}://localhost" if self.authority else f"{schemes[0]}://127.0.0.1"
        self.proxies = [Proxy(address) for address in self.list_addresses(cluster)]
        self.send = driver.send

    def list_addresses(self, cluster):
        key = "websocket_address" if self.driver.sdk.uses_websocket else "client_address"
        return [node[key] for node in cluster.manifest["nodes"]]

    def configure_link(self, **faults):
        for proxy in self.proxies:
            vars(proxy).update(faults)

    def reset_connections(self):
        for proxy in self.proxies:
            proxy.reset_connections()

    async def start_login(self, token=None, **options):
        urls = [f"{self.origin}:{proxy.port}" for proxy in self.proxies]
        await self.driver.start_login(urls, token or self.token, self.authority, **options)

    async def log_in(self, **options):
        await self.start_login(**options)
        return await self.driver.receive_event("welcome")

    async def start_flight(self):
        """Logs in, launches a ship, and subscribes to it and to the player's channel."""
        await self.log_in()
        self.vessel = make_vessel(name="Probe")
        launch = v1.Launch(stamp=await self.driver.get_stamp(), vessel=self.vessel)
        self.ship = (await self.send(launch)).write.vessel_id
        await asyncio.gather(self.send(v1.SetFocus(focus=v1.Focus(vessel_id=self.ship))),
                             self.send(v1.Track(vessel_ids=[self.ship])),
                             self.send(v1.JoinChannel(channel=self.channel)))
        self.rounds = []

    async def start_rounds(self, round_count, interval_s=0.0):
        """Each round is an update and a chat message, whose replies it does not await."""
        for _ in range(round_count):
            text = str(len(self.rounds))
            state = v1.VesselState(motion=self.vessel.state.motion, payload=text.encode())
            stamp = await self.driver.get_stamp()
            update = v1.Update(vessel_id=self.ship, stamp=stamp, state=state)
            self.rounds.append(asyncio.gather(
                self.send(update), self.send(v1.SendChat(channel=self.channel, text=text))))
            await asyncio.sleep(interval_s)

    async def check_rounds(self):
        """Each round has taken effect once and in order, and every subscription has followed."""
        await asyncio.gather(*self.rounds)
        texts = [(await self.driver.receive_event("chat_message")).text for _ in self.rounds]
        assert texts == [str(index) for index in range(len(self.rounds))]
        assert (await self.send(v1.ReadChat(channel=self.channel))).chat.sequence == len(texts)
        newest = (await self.send(v1.GetVessel(vessel_id=self.ship))).vessel.version
        assert newest.sequence == 1 + len(self.rounds)
        while await self.driver.receive_event("tracked_version") != newest:
            pass
        await self.wait_for_view([newest])
        assert self.driver.events["chat_message"].empty()

    async def wait_for_view(self, versions):
        async def is_view_expected():
            state = await self.driver.get_state()
            view = await self.driver.get_view(state.time)
            return state.view_status == v1.VIEW_STATUS_COMPLETE and (
                {key: version for key, (version, _) in view.items()}
                == {version.vessel_id: version for version in versions})
        await wait_until(is_view_expected)


class Players(list):
    """One Player for each SDK. They take each step together, since a case mostly waits."""

    def __init__(self, drivers, cluster):
        super().__init__(Player(driver, cluster) for driver in drivers)
        if not self:
            pytest.skip("no selected SDK has this feature")

    async def __aenter__(self):
        for player in self:
            for proxy in player.proxies:
                await proxy.start()
        return self

    async def __aexit__(self, *exception):
        for player in self:
            await player.driver.run_command("close")
            for proxy in player.proxies:
                proxy.close()

    async def run_step(self, step):
        outcomes = await asyncio.gather(*map(step, self), return_exceptions=True)
        failures = [f"{player.driver.sdk.name}:\n{''.join(traceback.format_exception(outcome))}"
                    for player, outcome in zip(self, outcomes)
                    if isinstance(outcome, BaseException)]
        if failures:
            pytest.fail("\n".join(failures), pytrace=False)


def run_for_each_sdk(case):
    """Turns a coroutine that takes a Player into a test."""
    async def test(drivers, cluster):
        async with Players(drivers, cluster) as players:
            await players.run_step(case)
    return test
