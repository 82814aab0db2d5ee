"""Writes release_NAME.tar.xz: a data directory and a backup of that release, and their contents.

    PYTHONPATH=clients/python python3 tests/python/release_data.py NAME RELEASE_BUILD/bin/subspace

The node is killed with commands in its log, some of which later rules would decide differently.
"""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
from collections.abc import Awaitable, Iterator
from pathlib import Path
from typing import Any

from google.protobuf.json_format import MessageToDict

from subspace import Client, RequestError, messages as v1

DAY_MS = 86_400_000
OWNER, GUEST, RUNNER, CLIMBER, WARPER = range(1, 6)
START_DAYS = {OWNER: 0, GUEST: 40, RUNNER: 50 * 365, CLIMBER: 0, WARPER: 100}
CHANNEL = v1.Channel(name="general")
STATE = v1.VesselState(motion=v1.Motion(body_id=4, is_landed=True, x_mm=6_378_137_000))
OFFER = v1.Offer(offer_id=1, is_standing=True, gives=[v1.Goods(good_id=1, quantity=1)])
SHIP = v1.NewVessel(name="ship", state=STATE, definition=b"craft file")
STATION = v1.NewVessel(
    name="station", kind=v1.VESSEL_KIND_STATION, state=STATE, port_count=4, offers=[OFFER],
    cargo=[v1.Goods(good_id=1, quantity=10_000)],
    access=v1.AccessPolicy(docking=v1.Grant(everyone=True), trading=v1.Grant(everyone=True)))
NEW_CLUSTER_ARGUMENTS = ("--nodes", "1", "--no-tls")


def get_archive_path(release: str) -> Path:
    return Path(__file__).with_name(f"release_{release}.tar.xz")


class SingleNode:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.data_directory = directory / "node1/data"

    @contextlib.contextmanager
    def run_cluster(self, *arguments: str | Path) -> Iterator[None]:
        command: list[str | Path] = [
            self.program, "cluster", "up", "--json", "--data-directory", self.directory, *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout and process.stdout.readline(), "the node did not become ready"
                yield
            finally:
                process.terminate()

    def read_manifest(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())["nodes"][0]

    def make_client(self, player_id: int = 0) -> Client:
        flag = f"--player={player_id}" if player_id else "--operator"
        token = subprocess.check_output([self.program, "token", "--cluster", self.directory, flag])
        return Client(self.read_manifest()["client_address"], token.decode().strip())


async def get_error_code(outcome: Awaitable[object]) -> int:
    try:
        await outcome
    except RequestError as error:
        return error.code
    return v1.ERROR_CODE_UNSPECIFIED


async def read_universe(node: SingleNode) -> dict[str, Any]:
    """Everything that an operator can read, except what changes with time."""
    async with node.make_client() as operator:
        listing = v1.ListVesselsAtTime(listing=v1.ListVessels(body_id=4), time=1 << 60)
        contents: dict[str, list[Any]] = {"histories": [], "accounts": []}
        for record in (await operator.call_operator(listing)).vessels.vessels:
            request = v1.ListVersions(vessel_id=record.version.vessel_id)
            contents["histories"].append(await operator.call_operator(request))
        for player_id in START_DAYS:
            account = (await operator.call_operator(v1.GetAccount(player_id=player_id))).account
            account.idle_ms = account.clock.time = account.clock.is_online = False
            contents["accounts"].append(account)
        chat = v1.OperatorRequest(read_chat=v1.ReadChat(channel=CHANNEL))
        contents["chat"] = list((await operator.call_operator(chat)).chat.messages)
        page = await operator.call_operator(v1.OperatorRequest(list_subspaces=v1.ListSubspaces()))
        contents["events"] = [
            v1.Subspace(name=entry.name, subspace_id=entry.subspace_id, is_ceiling=entry.is_ceiling)
            for entry in page.subspaces.subspaces if entry.name]
    return {name: list(map(MessageToDict, messages)) for name, messages in contents.items()}


async def write_checkpointed_part(node: SingleNode) -> int:
    """Returns the id of the owner's station. The node stops in the middle of a burst of trades."""
    with node.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=3"):
        operator, owner, climber = (node.make_client(player) for player in (0, OWNER, CLIMBER))
        await operator.send(v1.CreateAccounts(accounts=[
            v1.NewAccount(player_id=player_id, subspace_id=day * DAY_MS, group_ids=[7])
            for player_id, day in START_DAYS.items()]))
        await operator.send(v1.SetEvent(name="race", subspace_id=60 * DAY_MS, is_ceiling=True))
        station = await owner.launch(STATION)
        for payload in (b"first", b"second"):
            await owner.update(station, v1.VesselState(motion=STATE.motion, payload=payload))
        await owner.release_control(station)
        await owner.block_player(RUNNER)
        await owner.send_chat(CHANNEL, "before the checkpoint")
        ship = await climber.launch(SHIP)
        await climber.dock(ship, station)
        markets = await operator.call_operator(
            v1.CreateVessels(vessels=[v1.ImportedVessel(vessel=STATION)] * 3))
        trades = [asyncio.create_task(get_error_code(climber.trade(ship, market, OFFER)))
                  for market in list(markets.vessel_ids) * 150]
        await trades[3]
    for client in (operator, owner, climber):
        client.close()
    return station


async def write_version_1_log_tail(node: SingleNode, station: int) -> None:
    operator, owner, guest, runner, climber, warper = (
        node.make_client(player_id) for player_id in (0, *START_DAYS))
    created = await operator.call_operator(
        v1.CreateVessels(vessels=[v1.ImportedVessel(vessel=STATION)]))
    await runner.dock(await runner.launch(SHIP), created.vessel_ids[0])
    await owner.sync(v1.Sync(player_id=GUEST))
    assert await get_error_code(guest.dock(await guest.launch(SHIP), station)) == v1.TOO_FAR_AHEAD
    await climber.sync(v1.Sync(player_id=RUNNER))
    ship = await climber.launch(v1.NewVessel(state=STATE, offers=[OFFER]))
    await climber.update(ship, STATE)
    await warper.warp(2, 10_000 * DAY_MS)
    await operator.send(v1.ChangeAccount(player_id=WARPER, is_banned=True))
    await owner.send_chat(CHANNEL, "after the checkpoint")
    for client in (operator, owner, guest, runner, climber, warper):
        client.close()


async def write_version_2_log_tail(node: SingleNode, station: int) -> None:
    operator, owner, guest, climber = (
        node.make_client(player_id) for player_id in (0, OWNER, GUEST, CLIMBER))
    await guest.launch(SHIP)
    demand = v1.Offer(offer_id=1, is_standing=True, takes=[v1.Goods(good_id=1, quantity=100)])
    rival = await climber.launch(
        v1.NewVessel(kind=v1.VESSEL_KIND_STATION, state=STATE, offers=[demand]))
    await climber.trade(station, rival, demand)
    shared = await owner.launch(
        v1.NewVessel(state=STATE, access=v1.AccessPolicy(piloting=v1.Grant(group_ids=[7]))))
    await owner.release_control(shared)
    await climber.take_control(shared)
    await operator.send(v1.ChangeAccount(player_id=CLIMBER, remove_group_ids=[7]))
    await climber.update(shared, STATE)
    await operator.send(v1.SetEvent(name="race", subspace_id=50 * DAY_MS, is_ceiling=True))
    await owner.send_chat(CHANNEL, "after the checkpoint")
    for client in (operator, owner, guest, climber):
        client.close()


async def write_version_3_log_tail(node: SingleNode, station: int) -> None:
    """Writes each kind of version, and requests that only later rules accept."""
    operator, owner, guest, climber = (
        node.make_client(player_id) for player_id in (0, OWNER, GUEST, CLIMBER))
    await guest.launch(SHIP)
    module = await climber.launch(STATION)
    passenger = await climber.launch(SHIP)
    await climber.dock(module, station)
    assert await get_error_code(climber.dock(passenger, module)) == v1.DOCKED
    assert await get_error_code(climber.update(module, STATE)) == v1.DOCKED
    await climber.trade(module, station, OFFER)
    await climber.send(v1.Detach(visitor_id=module))
    await climber.dock(passenger, module)
    assert await get_error_code(climber.dock(module, station)) == v1.DOCKED
    await climber.undock(passenger, module)
    # The vessel coasts to the end of the Earth's sphere of influence.
    escaping = v1.VesselState(motion=v1.Motion(body_id=4, x_mm=7_000_000_000, vy_um_s=12 * 10**9))
    probe = await owner.launch(v1.NewVessel(state=STATE))
    await owner.update(probe, escaping)
    await owner.remove(await owner.launch(SHIP))
    await owner.send_chat(CHANNEL, "after the checkpoint")
    for client in (operator, owner, guest, climber):
        client.close()


LOG_TAIL_WRITERS = {
    "0.1.0": write_version_1_log_tail, "303b1f4": write_version_2_log_tail,
    "3f07c25": write_version_3_log_tail}


async def write_archive(release: str, program: Path, directory: Path) -> None:
    node = SingleNode(program, directory / "cluster")
    station = await write_checkpointed_part(node)
    with node.run_cluster("--set", "replication.checkpoint_interval_s=3600"):
        await LOG_TAIL_WRITERS[release](node, station)
        (directory / "expected.json").write_text(json.dumps(await read_universe(node)))
        os.kill(node.read_manifest()["pid"], signal.SIGKILL)
    shutil.copytree(node.data_directory, directory / "data", ignore=shutil.ignore_patterns("LOG*"))
    with node.run_cluster():
        subprocess.check_call(
            [program, "backup", "create", "--cluster", node.directory, directory / "backup"])
    with tarfile.open(get_archive_path(release), "w:xz") as archive:
        for name in ("data", "backup", "expected.json"):
            archive.add(directory / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        asyncio.run(write_archive(sys.argv[1], Path(sys.argv[2]), Path(temporary_directory)))
