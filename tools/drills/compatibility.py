"""Checks that the data, backup and Python SDK of an earlier release work with this version.

    PYTHONPATH=OLD/clients/python python3 tools/drills/compatibility.py OLD/build/release/bin

The release's nodes are killed under load, and this version continues on their files for the same
clients. It is killed too, and then restores a backup of the release.
"""

import argparse
import asyncio
import copy
import itertools
import ssl
import tempfile
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from deployment import Deployment, Json, add_deployment_arguments, deploy_nodes, wait_until
from subspace import Client, Options, RequestError, messages as v1

TRADER_IDS = range(1, 9)
WARPER_ID = 9
STOCK = 10_000
WRITES_PER_PHASE = 40
CHANNEL = v1.Channel(name="general")
MOTION = v1.Motion(body_id=4, is_landed=True, x_mm=6_371_000_000)
OFFER = v1.Offer(offer_id=1, is_standing=True, gives=[v1.Goods(good_id=1, quantity=1)])
EVERYONE = v1.Grant(everyone=True)
STATION = v1.NewVessel(
    kind=v1.VESSEL_KIND_STATION, state=v1.VesselState(motion=MOTION), port_count=4, offers=[OFFER],
    cargo=[v1.Goods(good_id=1, quantity=STOCK)],
    access=v1.AccessPolicy(docking=EVERYONE, trading=EVERYONE))
# The refusals that a crash may cause.
EXPECTED_CODES = (v1.UNAVAILABLE, v1.INVALID_STAMP, v1.NOT_PILOT, v1.STALE)


class Nodes(Deployment):
    """Three nodes on 127.0.0.1."""

    def start_machines(self, numbers: list[int]) -> None:
        super().start_machines([1])

    def run_command(self, *words: object) -> str:
        is_placing = len(words) > 1 and words[1] in ("configure", "init", "restore")
        return super().run_command(*words, *["--allow-unsafe-placement"] * is_placing)

    def list_overrides(self, node: Json) -> list[str]:
        return ["replication.checkpoint_interval_s=2"]

    def crash_and_restart(self) -> None:
        nodes = self.list_running_nodes()
        self.kill_nodes(nodes)
        self.start_nodes(nodes)
        self.token = self.run_command("token", "--operator").strip()
        wait_until(self.is_healthy, timeout_s=60)

    def make_client(self, *token_flags: object) -> Client:
        context = ssl.create_default_context(cafile=self.manifest["ca_certificate_file"])
        urls = [f"tls://{node['client_address']}" for node in self.manifest["nodes"]]
        token = self.run_command("token", *token_flags).strip()
        return Client(urls, token, Options(ssl_context=context))


@dataclass
class Ledger:
    """What the clients were told."""

    ship_ids: dict[int, int] = field(default_factory=dict)
    station_ids: list[int] = field(default_factory=list)
    # The vessel id and sequence by payload. The sequence is zero if a retry was acknowledged.
    updates: dict[bytes, tuple[int, int]] = field(default_factory=dict)
    # By vessel id and sequence.
    write_kinds: dict[tuple[int, int], int] = field(default_factory=dict)
    texts: dict[int, str] = field(default_factory=dict)
    times: dict[int, int] = field(default_factory=dict)
    update_counts: Counter[int] = field(default_factory=Counter)


def make_definition(player_id: int) -> bytes:
    return f"craft file {player_id} ".encode() * 100


async def play(player: Client, ledger: Ledger) -> None:
    ship = ledger.ship_ids[player.player_id]
    station = ledger.station_ids[player.player_id % len(TRADER_IDS)]
    is_docked = False
    for index in itertools.count():
        text = f"{player.player_id}-{index}"
        try:
            if is_docked:
                result = await player.undock(ship, station)
                ledger.write_kinds[ship, result.sequence] = v1.WRITE_KIND_UNDOCK
                is_docked = False
            await player.take_control(ship)
            result = await player.update(ship, v1.VesselState(motion=MOTION, payload=text.encode()))
            ledger.updates[text.encode()] = ship, result.sequence
            ledger.update_counts[player.player_id] += 1
            ledger.texts[(await player.send_chat(CHANNEL, text)).sequence] = text
            if player.player_id == WARPER_ID:
                await player.warp(1000, player.time + 60_000)
                await asyncio.sleep(0.1)
                await player.wait_until(lambda: not player.clock.is_warping, 90)
            else:
                result = await player.trade(ship, station, OFFER)
                ledger.write_kinds[station, result.partner_sequence] = v1.WRITE_KIND_TRADE
                result = await player.dock(ship, station)
                ledger.write_kinds[station, result.partner_sequence] = v1.WRITE_KIND_DOCK
                is_docked = True
        except RequestError as error:
            if error.code not in (*EXPECTED_CODES, v1.TARGET_IN_PAST):
                raise
        assert player.time >= ledger.times.get(player.player_id, 0), "a player's time decreased"
        ledger.times[player.player_id] = player.time
        await asyncio.sleep(0.1)


async def wait_for_writes(ledger: Ledger, tasks: list[asyncio.Task[None]]) -> None:
    start_counts = ledger.update_counts.copy()
    async with asyncio.timeout(90):
        while any(ledger.update_counts[player_id] - start_counts[player_id] < WRITES_PER_PHASE
                  for player_id in TRADER_IDS):
            for task in (await asyncio.wait(tasks, timeout=0.1))[0]:
                task.result()
    assert ledger.update_counts[WARPER_ID] > start_counts[WARPER_ID], "the warps have stopped"


async def list_versions(operator: Client, vessel_id: int) -> list[v1.VesselVersion]:
    result = await operator.call_operator(v1.ListVersions(vessel_id=vessel_id, limit=1000))
    assert not result.has_more_versions
    return list(result.versions)


async def check_histories(operator: Client, ledger: Ledger) -> None:
    vessel_ids = [*ledger.ship_ids.values(), *ledger.station_ids]
    histories = [await list_versions(operator, vessel_id) for vessel_id in vessel_ids]
    versions = {(version.vessel_id, version.sequence): version
                for history in histories for version in history}
    assert {key: versions[key].write_kind for key in ledger.write_kinds} == ledger.write_kinds
    updates = [(version.state.payload, key) for key, version in versions.items()
               if version.write_kind == v1.WRITE_KIND_UPDATE]
    keys = dict(updates)
    assert len(keys) == len(updates), "an update took effect twice"
    for payload, (vessel_id, sequence) in ledger.updates.items():
        assert keys[payload] == (vessel_id, sequence or keys[payload][1])
    quantity = sum(goods.quantity for history in histories
                   for goods in history[-1].attributes.cargo)
    assert quantity == STOCK * len(ledger.station_ids), f"the universe has {quantity} goods"


async def check_chat(player: Client, ledger: Ledger) -> None:
    texts: list[str] = []
    while messages := (await player.read_chat(CHANNEL, after_sequence=len(texts))).messages:
        for message in messages:
            texts.append(message.text)
            assert message.sequence == len(texts), "the channel has a gap"
    assert {sequence: texts[sequence - 1] for sequence in ledger.texts} == ledger.texts
    assert len(set(texts)) == len(texts), "a message took effect twice"


async def check_player(player: Client, ledger: Ledger) -> None:
    assert player.time >= ledger.times[player.player_id], "a player's time decreased"
    ship = ledger.ship_ids[player.player_id]
    assert (await player.get_definition(ship)).content == make_definition(player.player_id)
    vessel_ids = {*ledger.ship_ids.values(), *ledger.station_ids}
    await player.wait_until(
        lambda: player.view.is_complete and set(player.view.vessels) == vessel_ids)
    sequence = (await player.get_vessel(ship)).version.sequence
    await player.wait_until(lambda: player.view.vessels[ship].sequence >= sequence)


async def check_universe(nodes: Nodes, players: list[Client], ledger: Ledger) -> None:
    async with nodes.make_client("--operator") as operator:
        await check_histories(operator, ledger)
    await check_chat(players[0], ledger)
    for player in players:
        await check_player(player, ledger)
    print(f"{len(ledger.updates)} updates, {len(ledger.write_kinds)} two-vessel writes and "
          f"{len(ledger.texts)} messages read back", flush=True)


async def connect_players(nodes: Nodes) -> list[Client]:
    players = [nodes.make_client("--player", player_id) for player_id in (*TRADER_IDS, WARPER_ID)]
    for player in players:
        await player.log_in()
        await player.set_focus(v1.Focus(surface_point=v1.SurfacePoint(body_id=4, x_mm=MOTION.x_mm)))
    return players


async def upgrade_after_crash(nodes: Nodes, program_directory: Path, backup: Path) -> Ledger:
    """Returns the ledger from before the backup."""
    nodes.run_command("cluster", "init", "--setting=shard_count=6")
    players, ledger = await connect_players(nodes), Ledger()
    for player in players:
        ledger.ship_ids[player.player_id] = await player.launch(v1.NewVessel(
            state=v1.VesselState(motion=MOTION), definition=make_definition(player.player_id)))
    for player in players[:-1]:
        ledger.station_ids.append(await player.launch(STATION))
    tasks = [asyncio.create_task(play(player, ledger)) for player in players]
    await wait_for_writes(ledger, tasks)
    backup_ledger = copy.deepcopy(ledger)
    await asyncio.to_thread(nodes.run_command, "backup", "create", backup)
    nodes.arguments.program_directory = program_directory
    await asyncio.to_thread(nodes.run_command, "cluster", "upgrade")
    for _ in range(2):
        await asyncio.to_thread(nodes.crash_and_restart)
        await wait_for_writes(ledger, tasks)
    for task in tasks:
        task.cancel()
    # The requests that are in flight end meanwhile.
    await asyncio.sleep(2)
    await check_universe(nodes, players, ledger)
    for player in players:
        player.close()
    return backup_ledger


async def restore_backup(nodes: Nodes, backup: Path, ledger: Ledger) -> None:
    nodes.run_command("backup", "restore", backup)
    nodes.crash_and_restart()
    players = await connect_players(nodes)
    await check_universe(nodes, players, ledger)
    for player in players:
        player.close()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_arguments(parser)
    parser.add_argument("old_program_directory", type=Path)
    parser.set_defaults(nodes_per_machine=3)
    arguments = parser.parse_args()
    program_directory = arguments.program_directory
    arguments.program_directory = arguments.old_program_directory
    with tempfile.TemporaryDirectory() as directory:
        backup = Path(directory) / "backup"
        with deploy_nodes(arguments, Nodes) as nodes:
            ledger = asyncio.run(upgrade_after_crash(nodes, program_directory, backup))
        with deploy_nodes(arguments, Nodes) as nodes:
            asyncio.run(restore_backup(nodes, backup, ledger))


if __name__ == "__main__":
    main()
