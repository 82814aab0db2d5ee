"""One cluster's life under an orchestrator. The cases build on each other."""

import asyncio
import contextlib
import json
import shutil
import signal
import ssl
import subprocess
from typing import AsyncIterator, Callable

import pytest

from admin_api import wait_until
from local_cluster import PROGRAM, make_vessel
from mock_orchestrator import BRIDGE_ADDRESS, Json, Orchestrator, Pod, run_shell
from subspace import Client, Options

PLAYER_COUNT = 6
# The source of the players' connections to the load balancer.
PLAYER_ADDRESS = "10.64.0.2"
GATEWAY_VARIABLES = {"SUBSPACE__LOG_LEVEL": "debug",
                     "SUBSPACE__CLIENT__PROXY_PROTOCOL_FROM": f'["{BRIDGE_ADDRESS}"]'}


class Universe(Orchestrator):
    def create_secrets(self) -> None:
        """Follows docs/orchestrators.md."""
        self.run_command("cluster", "configure-shared", "data.subspace.svc",
                         "--dns-name", "play.example.com")
        keys = self.directory / "keys"
        shutil.copytree(keys / "shared", self.directory / "node")
        (self.directory / "operator").mkdir()
        for name in ("cluster.json", "ca.crt", "token.key", "operator.key"):
            shutil.copy(keys / name, self.directory / "operator")
        self.gateways: dict[int, Pod] = {}
        self.vessel_ids: dict[int, list[int]] = {}

    def run_command(self, *words: str) -> str:
        return subprocess.check_output(
            [PROGRAM, *words, "--cluster", self.directory / "keys"], text=True)

    def get_status(self) -> Json:
        return json.loads(self.run_command(
            "cluster", "status", "--json", "--url", "https://data-1.data.subspace.svc:7402"))

    def list_gateway_ids(self) -> set[int]:
        return {node["record"]["id"] for node in self.get_status()["nodes"]
                if node["record"]["is_gateway_only"]}

    def start_gateways(self, indexes: range) -> None:
        for index in indexes:
            self.gateways[index] = self.start_gateway_pod(index, GATEWAY_VARIABLES)

    def stop_gateways(self, indexes: range, number: signal.Signals) -> list[int]:
        for index in indexes:
            self.gateways[index].send_signal(number)
        return [self.gateways.pop(index).wait_for_exit() for index in indexes]

    def wait_for_pods(self) -> None:
        pods = [*self.data_pods.values(), *self.gateways.values()]
        wait_until(lambda: all(pod.is_ready() for pod in pods), timeout_s=90)

    def make_player(self, player_id: int, url: str) -> Client:
        context = ssl.create_default_context(cafile=self.directory / "keys/ca.crt")
        token = self.run_command("token", f"--player={player_id}").strip()
        return Client([url], token, Options(ssl_context=context, request_timeout_s=90))

    @contextlib.asynccontextmanager
    async def run_players(self) -> AsyncIterator[None]:
        """No launch may fail meanwhile, and all that were ever acknowledged must exist after it."""
        is_done = asyncio.Event()

        async def launch_vessels(player: Client) -> None:
            vessel_ids = self.vessel_ids.setdefault(player.player_id, [])
            while not is_done.is_set():
                vessel_ids.append(await player.launch(make_vessel()))
                await asyncio.sleep(1)
            vessel_ids.append(await player.launch(make_vessel()))
            for vessel_id in vessel_ids:
                await player.get_vessel(vessel_id)

        urls = ["tls://play.example.com:7400", "wss://play.example.com:7403"]
        async with contextlib.AsyncExitStack() as stack:
            players = [await stack.enter_async_context(self.make_player(index + 1, urls[index % 2]))
                       for index in range(PLAYER_COUNT)]
            tasks = asyncio.gather(*map(launch_vessels, players))
            yield
            is_done.set()
            await tasks

    async def run_under_load(self, action: Callable[[], None]) -> None:
        async with self.run_players():
            await asyncio.to_thread(action)


@pytest.fixture(scope="module")
def universe(tmp_path_factory: pytest.TempPathFactory) -> Universe:
    universe = Universe(tmp_path_factory.mktemp("orchestrator"))
    universe.create_secrets()
    run_shell(f"""ip address add {PLAYER_ADDRESS}/32 dev lo
        ip route replace local {BRIDGE_ADDRESS} dev cluster table local src {PLAYER_ADDRESS}""")
    universe.start_load_balancer("send-proxy-v2")
    return universe


def test_pods_start_in_any_order_and_init_can_be_repeated(universe: Universe) -> None:
    universe.start_gateways(range(2))
    assert universe.run_init_job() != 0
    for ordinal in (3, 1, 2):
        universe.start_data_pod(ordinal)
    wait_until(lambda: universe.run_init_job() == 0, timeout_s=90)
    universe.wait_for_pods()
    status = universe.get_status()
    assert status["survives_machine_loss"] and len(status["nodes"]) == 5
    assert universe.run_init_job() == 0
    assert universe.get_status()["cluster_id"] == status["cluster_id"]


async def test_gateways_scale_by_starting_and_stopping(universe: Universe) -> None:
    def scale_twice() -> None:
        universe.start_gateways(range(2, 4))
        universe.wait_for_pods()
        # Every player is on one of these.
        assert universe.stop_gateways(range(2), signal.SIGTERM) == [0, 0]
        wait_until(lambda: len(universe.list_gateway_ids()) == 2, timeout_s=10)
        universe.start_gateways(range(2))
        universe.wait_for_pods()
        assert universe.stop_gateways(range(2, 4), signal.SIGTERM) == [0, 0]
        wait_until(lambda: len(universe.list_gateway_ids()) == 2, timeout_s=10)

    await universe.run_under_load(scale_twice)


def test_logins_show_the_address_behind_the_load_balancer(universe: Universe) -> None:
    messages = [json.loads(line)["message"] for path in universe.directory.glob("gateway-*.log")
                for line in path.read_text().splitlines()]
    logins = [message for message in messages if message.startswith("login: ")]
    assert len(logins) >= 3 * PLAYER_COUNT
    assert all(login.endswith(f"address {PLAYER_ADDRESS}") for login in logins), logins


async def test_crashed_gateway_is_succeeded_or_expires(universe: Universe) -> None:
    def crash_gateways() -> None:
        old_ids = universe.list_gateway_ids()
        universe.stop_gateways(range(2), signal.SIGKILL)
        universe.start_gateways(range(1))
        universe.wait_for_pods()
        assert len(universe.list_gateway_ids() & old_ids) <= 1
        wait_until(lambda: not universe.list_gateway_ids() & old_ids, timeout_s=90)
        assert len(universe.list_gateway_ids()) == 1

    await universe.run_under_load(crash_gateways)


async def test_data_pods_return_at_new_addresses(universe: Universe) -> None:
    def restart_pods() -> None:
        for ordinals, has_lost_volume in (([1], False), ([2], True), ([1, 2, 3], False)):
            for ordinal in ordinals:
                universe.data_pods[ordinal].send_signal(signal.SIGTERM)
            for ordinal in ordinals:
                assert universe.data_pods[ordinal].wait_for_exit() == 0
            for ordinal in ordinals:
                if has_lost_volume:
                    shutil.rmtree(universe.directory / f"volume-data-{ordinal}")
                universe.start_data_pod(ordinal)
            universe.wait_for_pods()
        assert universe.run_init_job() == 0

    await universe.run_under_load(restart_pods)


async def test_data_pod_is_added_by_its_name(universe: Universe) -> None:
    def add_pod() -> None:
        pod = universe.start_data_pod(4)
        wait_until(lambda: pod.passes_probe("startupProbe"), timeout_s=60)
        # Its seed name also resolves to the new node, which is in no cluster.
        universe.start_gateways(range(1, 3))
        wait_until(lambda: len(universe.list_gateway_ids()) == 3, timeout_s=60)
        universe.run_command("cluster", "add", "https://data-4.data.subspace.svc:7402",
                             "--url", "https://data-1.data.subspace.svc:7402")
        universe.wait_for_pods()

    await universe.run_under_load(add_pod)
