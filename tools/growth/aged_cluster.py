"""Measures the restart and the rebuild of a local cluster's nodes."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from subspace import Client, Options, messages as v1

FOCUS_ON_EARTH = v1.Focus(surface_point=v1.SurfacePoint(body_id=4, x_mm=6_378_000_000))
# No scenario has these accounts. Several, so that the leaders of their shards differ.
PROBE_PLAYER_IDS = range(1 << 40, (1 << 40) + 6)
TIMEOUT_S = 1800
# Longer than one merge of index files.
INDEX_IDLE_TIME_S = 10


def clone_cluster(source: Path, destination: Path) -> None:
    """Table files never change, so the copy shares them."""
    def copy_file(source_file: str, destination_file: str) -> None:
        if source_file.endswith(".sst"):
            os.link(source_file, destination_file)
        else:
            shutil.copy(source_file, destination_file)

    shutil.copytree(source, destination, copy_function=copy_file)


def read_cpu_seconds(pid: int) -> float:
    user_ticks, system_ticks = Path(f"/proc/{pid}/stat").read_text().split()[13:15]
    return (int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK")


def wait_until(predicate: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} took more than {TIMEOUT_S} s")
        time.sleep(0.1)


class AgedCluster:
    def __init__(self, program: Path, directory: Path) -> None:
        self.program = program
        self.directory = directory
        self.tokens = [self.run_command("token", f"--player={player_id}").strip()
                       for player_id in PROBE_PLAYER_IDS]

    def run_command(self, *arguments: str) -> str:
        return subprocess.check_output([self.program, *arguments, "--cluster", self.directory],
                                       text=True)

    @contextlib.contextmanager
    def run_nodes(self) -> Iterator[dict]:
        """Yields the manifest once every node is ready and new players have complete views."""
        command = [str(self.program), "cluster", "up", "--json", f"--cluster={self.directory}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            assert process.stdout and process.stderr
            try:
                if not process.stdout.readline():
                    raise RuntimeError(process.stderr.read().decode())
                manifest = json.loads((self.directory / "cluster.json").read_text())
                asyncio.run(self.land_players(manifest))
                yield manifest
            finally:
                process.terminate()
                process.wait()

    async def land_players(self, manifest: dict) -> None:
        addresses = [f"tls://{node['client_address']}" for node in manifest["nodes"]]
        options = Options(
            ssl_context=ssl.create_default_context(cafile=manifest["ca_certificate_file"]))

        async def land_player(token: str) -> None:
            async with Client(addresses, token, options) as client:
                await client.set_focus(FOCUS_ON_EARTH)
                while not client.view.is_complete:
                    await asyncio.sleep(0.005)

        await asyncio.wait_for(asyncio.gather(*map(land_player, self.tokens)), TIMEOUT_S)

    def build_orbit_indexes(self) -> None:
        """The first start after subspace-age indexes all tubes, and then compacts that index."""
        with self.run_nodes():
            previous_files = None
            while (files := set(self.directory.glob("*/data/orbit-index-*"))) != previous_files:
                previous_files = files
                time.sleep(INDEX_IDLE_TIME_S)

    def measure_restart(self) -> tuple[float, float]:
        """Returns the elapsed seconds, and the CPU seconds of all nodes."""
        start_time = time.monotonic()
        with self.run_nodes() as manifest:
            return (time.monotonic() - start_time,
                    sum(read_cpu_seconds(node["pid"]) for node in manifest["nodes"]))

    def list_replica_counts(self) -> list[int]:
        groups = json.loads(self.run_command("cluster", "status", "--json"))["groups"]
        return [len(group["serving_nodes"]) for group in groups]

    def measure_rebuild(self) -> float:
        """From the start of a node with an empty disk until all its replicas serve."""
        with self.run_nodes() as manifest:
            node = manifest["nodes"][-1]
            os.kill(node["pid"], signal.SIGKILL)
            wait_until(lambda: max(self.list_replica_counts()) < 3, "detecting the failure")
            shutil.rmtree(node["data_directory"])
            start_time = time.monotonic()
            with subprocess.Popen([self.program, "node", "--config", node["config_file"]],
                                  stderr=subprocess.DEVNULL) as process:
                try:
                    wait_until(lambda: min(self.list_replica_counts()) == 3, "the rebuild")
                    return time.monotonic() - start_time
                finally:
                    process.kill()
