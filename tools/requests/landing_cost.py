"""Starts three nodes, and measures their CPU time per landing at a small and at a crowded site."""

import argparse
import asyncio
import contextlib
import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

from subspace import Client, messages as v1

BODY_ID, BODY_RADIUS_M = 13, 763_800
SITE_RADIUS_M = 2_500
DAY_MS = 86_400_000
OWNER_COUNT = 100
PLAYER_COUNT = 300
MIN_VIEW_SIZE = 250
WARP_INTERVAL_S = 2
IDLE_DURATION_S = 4
# Exceeds replication.checkpoint_interval_s, so that superseded versions are in the store.
CHECKPOINT_DELAY_S = 21


def make_site_motion(radius_m: float) -> v1.Motion:
    y_mm, z_mm = (round(random.uniform(-radius_m, radius_m) * 1000) for _ in range(2))
    return v1.Motion(body_id=BODY_ID, is_landed=True, x_mm=BODY_RADIUS_M * 1000, y_mm=y_mm,
                     z_mm=z_mm)


class Cluster:
    def __init__(self, program: Path, directory: str, process_id: int,
                 clients: contextlib.AsyncExitStack) -> None:
        self.program = program
        self.directory = directory
        self.clients = clients
        nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
        self.urls = [f"tcp://{node['client_address']}" for node in nodes]
        self.node_ids = subprocess.check_output(["pgrep", "-P", str(process_id)], text=True).split()

    async def connect_client(self, identity_flag: str) -> Client:
        command = [str(self.program), "token", "--cluster", self.directory, identity_flag]
        token = await asyncio.to_thread(subprocess.check_output, command, text=True)
        return await self.clients.enter_async_context(Client(self.urls, token.strip()))

    async def create_players(self, operator: Client, first_id: int,
                             days: list[int]) -> list[Client]:
        accounts = [v1.NewAccount(player_id=player_id, time=day * DAY_MS)
                    for player_id, day in enumerate(days, first_id)]
        await operator.call_operator(v1.CreateAccounts(accounts=accounts))
        return await asyncio.gather(*(self.connect_client(f"--player={account.player_id}")
                                      for account in accounts))

    def read_cpu_time_s(self) -> float:
        return sum(int(path.read_text().split()[0]) for node_id in self.node_ids
                   for path in Path("/proc", node_id, "task").glob("*/schedstat")) / 1e9


async def land_at_site(player: Client) -> None:
    motion = make_site_motion(100)
    await player.set_focus(v1.Focus(surface_point=v1.SurfacePoint(
        body_id=BODY_ID, x_mm=motion.x_mm, y_mm=motion.y_mm, z_mm=motion.z_mm)))


async def warp_briefly(player: Client) -> None:
    await player.warp_to(player.time + 2_000_000, 10_000)


async def measure_landing_ms(cluster: Cluster, players: list[Client], warp_count: int) -> float:
    """Each player lands once by focus, and then after each warp. Idle CPU time is subtracted."""
    async def run_player(player: Client) -> None:
        await asyncio.sleep(random.random() * WARP_INTERVAL_S)
        for request in [land_at_site] + [warp_briefly] * warp_count:
            await asyncio.gather(request(player), asyncio.sleep(WARP_INTERVAL_S))
            assert len(player.view.vessels) >= MIN_VIEW_SIZE, "the landing has too few vessels"

    start_cpu_s, start_time = cluster.read_cpu_time_s(), time.monotonic()
    await asyncio.gather(*map(run_player, players))
    end_cpu_s, duration_s = cluster.read_cpu_time_s(), time.monotonic() - start_time
    await asyncio.sleep(IDLE_DURATION_S)
    idle_cores = (cluster.read_cpu_time_s() - end_cpu_s) / IDLE_DURATION_S
    await asyncio.gather(*(player.set_focus(v1.Focus()) for player in players))
    cpu_s = end_cpu_s - start_cpu_s - idle_cores * duration_s
    return cpu_s * 1e3 / ((1 + warp_count) * len(players))


async def measure_site(cluster: Cluster, vessel_count: int, warp_count: int) -> tuple[float, float]:
    """Before and after all vessels of the site are removed, ten years after the players' times."""
    operator = await cluster.connect_client("--operator")
    players = await cluster.create_players(operator, 1, list(range(2, 2 + PLAYER_COUNT)))
    owners = await cluster.create_players(operator, 1 + PLAYER_COUNT, [3650] * OWNER_COUNT)
    vessel_ids: list[int] = []
    for start in range(0, vessel_count, 2000):
        vessels = [v1.ImportedVessel(
            owner_id=owners[index % OWNER_COUNT].player_id, stamp=2 * DAY_MS,
            vessel=v1.NewVessel(state=v1.VesselState(motion=make_site_motion(SITE_RADIUS_M))))
            for index in range(start, min(start + 2000, vessel_count))]
        vessel_ids += (await operator.call_operator(v1.CreateVessels(vessels=vessels))).vessel_ids
    await asyncio.sleep(CHECKPOINT_DELAY_S)
    first_cost_ms = await measure_landing_ms(cluster, players, warp_count)
    for start in range(0, vessel_count, OWNER_COUNT):
        await asyncio.gather(*map(Client.remove, owners, vessel_ids[start:start + OWNER_COUNT]))
    await asyncio.sleep(CHECKPOINT_DELAY_S)
    return first_cost_ms, await measure_landing_ms(cluster, players, warp_count)


async def run_site(program: Path, vessel_count: int, warp_count: int) -> None:
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(
            [program, "cluster", "up", "--json", "--no-tls", "--data-directory", directory,
             "--setting=max_commands_per_second=1000000"], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout and process.stdout.readline(), "the cluster did not start"
            async with contextlib.AsyncExitStack() as clients:
                cluster = Cluster(program, directory, process.pid, clients)
                costs_ms = await measure_site(cluster, vessel_count, warp_count)
        finally:
            process.terminate()
    print(f"{vessel_count} vessels: {costs_ms[0]:.2f} ms per landing, and {costs_ms[1]:.2f} ms "
          "once they have later writes", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vessel-counts", type=int, nargs="+", default=[250, 40_000])
    parser.add_argument("--warp-count", type=int, default=4, help="per player and measurement")
    parser.add_argument("--program-directory", type=Path, default="build/release/bin")
    arguments = parser.parse_args()
    for vessel_count in arguments.vessel_counts:
        asyncio.run(run_site(arguments.program_directory / "subspace", vessel_count,
                             arguments.warp_count))


if __name__ == "__main__":
    main()
