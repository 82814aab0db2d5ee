"""Measures durable, replicated updates on subspace, PostgreSQL and Valkey, one after another."""

import argparse
import functools
import json
import signal
import subprocess
import tempfile
import time
import tomllib
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TypedDict

from peer import REPLICA_COUNT, Peer, Servers
from postgresql_peer import PostgresqlPeer
from valkey_peer import ValkeyPeer
from writer import Workload, verify_replicas, write_updates

SCENARIO_FILE = Path(__file__).resolve().parents[2] / "scenarios/writes.toml"
SYSTEMS = ["subspace", "postgresql", "valkey"]


class Result(TypedDict):
    cpu_us_per_update: float
    updates_per_second: float


def measure_subspace(program: Path, duration_s: int, data_directory: Path) -> Result:
    """Reports the phase after the warm-up, in which checkpoints run at their steady rate."""
    report_file = data_directory / "report.json"
    subprocess.run(
        [program, "run", SCENARIO_FILE, "--nodes", str(REPLICA_COUNT), "--duration",
         str(duration_s), "--data-directory", data_directory / "cluster", "--report", report_file],
        check=True)
    phase = json.loads(report_file.read_text())["phases"]["measured"]
    landings = phase["latency_ms"]["landing"]
    if phase["warp_ends_per_second"] == 0 or landings["infinite_count"] > 0:
        raise RuntimeError(f"the orbit index did not serve the viewers; landings: {landings}")
    return Result(cpu_us_per_update=phase["server"]["cpu_us_per_update"],
                  updates_per_second=phase["updates_per_second"])


def measure_peer(peer: Peer, workload: Workload, data_directory: Path) -> Result:
    with Servers() as servers, ProcessPoolExecutor(workload.writer_count) as pool:
        peer.start_servers(servers, data_directory)
        start_cpu_s = servers.measure_cpu_s()
        start_time = time.monotonic()
        records = list(pool.map(functools.partial(write_updates, peer, workload),
                                range(workload.writer_count)))
        elapsed_s = time.monotonic() - start_time
        peer.finish_deferred_work()
        cpu_s = servers.measure_cpu_s() - start_cpu_s
        list(pool.map(functools.partial(verify_replicas, peer), records))
    update_count = sum(record.update_count for record in records)
    return Result(cpu_us_per_update=round(cpu_s * 1e6 / update_count, 3),
                  updates_per_second=round(update_count / elapsed_s, 3))


def parse_arguments(default_duration_s: int) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=SYSTEMS)
    parser.add_argument("--duration", type=int, default=default_duration_s,
                        help="seconds to measure each system")
    parser.add_argument("--report", type=Path, default="build/peers.json")
    parser.add_argument("--data-directory", type=Path, default=tempfile.gettempdir(),
                        help="an existing directory on the disk to measure")
    parser.add_argument("--subspace-bench", type=Path, default="build/release/bin/subspace-bench")
    parser.add_argument("--valkey-server", type=Path, default="build/valkey/bin/valkey-server")
    parser.add_argument("--postgresql-directory", type=Path, help="the directory of initdb",
                        default=max(Path("/usr/lib/postgresql").glob("*/bin"), default="/usr/bin"))
    arguments = parser.parse_args()
    if arguments.duration < 1:
        parser.error(f"--duration {arguments.duration} is below the minimum 1")
    if not arguments.data_directory.is_dir():
        parser.error(f"--data-directory {arguments.data_directory} is not a directory")
    return arguments


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the servers are stopped
    scenario = tomllib.loads(SCENARIO_FILE.read_text())
    warm_up_s = scenario["phases"][-1]["at_s"]
    arguments = parse_arguments(scenario["duration_s"] - warm_up_s)
    cohort = scenario["cohorts"][0]
    workload = Workload(cohort["count"], cohort["owned_vessel_count"], cohort["pipeline_depth"],
                        cohort["pipeline_zipf_exponent"], arguments.duration)

    def measure_system(system: str, directory: Path) -> Result:
        if system == "postgresql":
            return measure_peer(PostgresqlPeer(arguments.postgresql_directory), workload, directory)
        if system == "valkey":
            return measure_peer(ValkeyPeer(arguments.valkey_server), workload, directory)
        return measure_subspace(
            arguments.subspace_bench, warm_up_s + workload.duration_s, directory)

    results = {}
    for system in arguments.systems:
        print(f"Measuring {system} for {workload.duration_s} s", flush=True)
        with tempfile.TemporaryDirectory(dir=arguments.data_directory.resolve()) as directory:
            results[system] = measure_system(system, Path(directory))
    arguments.report.write_text(json.dumps(results, indent=2) + "\n")
    for system, result in results.items():
        print(f"{system:<12}{result['cpu_us_per_update']:8.2f} us of CPU per update"
              f"{result['updates_per_second']:12,.0f} updates per second")


if __name__ == "__main__":
    main()
