"""Scales the ephemeral gateways from 2 to 8 and back, twice, under a checked load."""

import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from deployment import (Deployment, Json, add_deployment_arguments, deploy_nodes, parse_cpus,
                        run_load, time_step, wait_until)

MIN_GATEWAY_COUNT = 2
MAX_GATEWAY_COUNT = 8
CYCLE_COUNT = 2


class DataNodes(Deployment):
    def list_overrides(self, node: Json) -> list[str]:
        return ["scene_loop_count=1", f"gateway_loop_count={self.arguments.gateway_loops}",
                f"cpus={self.arguments.server_cpus}"]


class Gateways:
    """Gateway N always has the same addresses and data directory."""

    def __init__(self, cluster: Deployment) -> None:
        self.cluster = cluster
        self.processes: list[subprocess.Popen[bytes]] = []
        cluster.run_command("cluster", "configure-shared",
                            *(node["peer_address"] for node in cluster.manifest["nodes"]))

    def start_gateway(self) -> None:
        arguments, directory = self.cluster.arguments, self.cluster.directory
        name = f"gateway{len(self.processes) + 1}"
        port = arguments.first_port + 4 * (len(self.processes) + 1)
        variables = {"GATEWAY_ONLY": "true", "MACHINE": name, "DATA_DIRECTORY": directory / name,
                     "GATEWAY_LOOP_COUNT": arguments.gateway_loops, "CPUS": arguments.server_cpus}
        for offset, key in enumerate(
                ["CLIENT__LISTEN", "PEER__LISTEN", "ADMIN__LISTEN", "CLIENT__WEBSOCKET_LISTEN"]):
            variables[key] = f"{self.cluster.subnet}.1:{port + offset}"
        with open(directory / f"{name}.log", "ab") as log:
            self.processes.append(subprocess.Popen(
                [arguments.program_directory / "subspace", "node", "--exit-on-stdin-close",
                 "--config", directory / "shared/node.toml"],
                env=os.environ | {f"SUBSPACE__{key}": str(variables[key]) for key in variables},
                stdin=subprocess.PIPE, stderr=log))

    def list_nodes(self) -> list[Json]:
        return self.cluster.fetch_json("/v1/cluster/status")["nodes"]

    def are_all_ready(self) -> bool:
        states = [node["state"] for node in self.list_nodes() if node["record"]["is_gateway_only"]]
        return states == ["ready"] * len(self.processes)

    def set_count(self, count: int) -> None:
        with time_step(f"{len(self.processes)} to {count} gateways"):
            while len(self.processes) < count:
                self.start_gateway()
            for process in self.processes[count:]:
                process.terminate()
            while len(self.processes) > count:
                if exit_code := self.processes.pop().wait():
                    raise RuntimeError(f"a gateway exited with {exit_code}")
            # Shorter than gateway_removal_delay_s, so a gateway that has not left fails the drill.
            wait_until(self.are_all_ready, timeout_s=20)

    def print_player_counts(self) -> None:
        print("players by node:",
              *(node["report"]["player_count"] for node in self.list_nodes()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_arguments(parser)
    parser.add_argument("--scale", default="0.5")
    parser.add_argument("--step-seconds", type=int, default=30)
    parser.add_argument("--gateway-loops", type=int, default=2, help="of every node")
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-20")
    parser.add_argument("--bot-cpus", default="21-31")
    parser.add_argument("--report", type=Path, default=Path("build/scale_gateways.json"))
    arguments = parser.parse_args()
    counts = [MAX_GATEWAY_COUNT, MIN_GATEWAY_COUNT] * CYCLE_COUNT
    with deploy_nodes(arguments, DataNodes) as cluster:
        cluster.run_command("cluster", "init")
        gateways = Gateways(cluster)
        gateways.set_count(MIN_GATEWAY_COUNT)
        command = cluster.make_bench_command(
            "steady", "--scale", arguments.scale, "--bot-cpus", arguments.bot_cpus, "--duration",
            arguments.step_seconds * len(counts), "--report", arguments.report, is_checked=True)
        with run_load(command) as bench:
            start_time = time.monotonic()
            for index, count in enumerate(counts):
                time.sleep(max(0, start_time + index * arguments.step_seconds - time.monotonic()))
                gateways.print_player_counts()
                gateways.set_count(count)
            gateways.print_player_counts()
        gateways.set_count(0)
    waits = json.loads(arguments.report.read_text())["latency_ms"]
    missed_waits = [name for name in waits if not waits[name].get("is_met", True)]
    print("missed waits:", ", ".join(missed_waits) or "none")
    sys.exit(bench.returncode or bool(missed_waits))


if __name__ == "__main__":
    main()
