"""Upgrades a cluster of an earlier release under load, and times it until all players are back."""

import argparse
import time
from pathlib import Path

from deployment import (SCENARIO_DIRECTORY, Deployment, Json, add_deployment_arguments,
                        deploy_nodes, parse_cpus, run_load, time_step, wait_until)


class Machines(Deployment):
    def list_overrides(self, node: Json) -> list[str]:
        machine_index = (node["id"] - 1) // self.arguments.nodes_per_machine
        return [f"cpus={self.arguments.server_cpus[machine_index::3]}"]


def count_players(cluster: Deployment) -> int:
    nodes = cluster.fetch_json("/v1/cluster/status")["nodes"]
    return sum(int(node.get("report", {}).get("player_count", 0)) for node in nodes)


def upgrade_nodes(cluster: Deployment, new_token: str) -> None:
    # Some bots are always between a logout and their next login.
    player_count = count_players(cluster)
    nodes = cluster.list_running_nodes()
    start_time = time.monotonic()
    with time_step("all nodes stopped"):
        cluster.stop_nodes(nodes)
    cluster.token = new_token
    with time_step("from their start until all are ready"):
        cluster.start_nodes(nodes)
        wait_until(cluster.is_healthy, timeout_s=cluster.arguments.duration)
    for share in (0.5, 0.9, 0.99, 0.999):
        wait_until(lambda: count_players(cluster) >= share * player_count, timeout_s=120)
        print(f"{share:.1%} of {player_count} players are connected "
              f"{time.monotonic() - start_time:.1f} s after the stop signal", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_arguments(parser)
    parser.add_argument("old_program_directory", type=Path)
    parser.add_argument("--scale", default="1")
    parser.add_argument("--duration", type=int, default=90)
    parser.add_argument("--server-cpus", type=parse_cpus, default="0-20")
    parser.add_argument("--bot-cpus", default="21-31")
    parser.add_argument("--report", type=Path, default=Path("build/upgrade.json"))
    arguments = parser.parse_args()
    new_program_directory = arguments.program_directory
    arguments.program_directory = arguments.old_program_directory
    with deploy_nodes(arguments, Machines) as cluster:
        cluster.run_command("cluster", "init")
        arguments.program_directory = new_program_directory
        # The report's view gap of this fault is the time until the last player was back.
        scenario = cluster.directory / "upgrade.toml"
        scenario.write_text(f'base = "{SCENARIO_DIRECTORY}/steady.toml"\n'
                            'faults = [{ at_s = 1, kind = "external" }]\n')
        command = cluster.make_bench_command(
            scenario, "--scale", arguments.scale, "--bot-cpus", arguments.bot_cpus,
            "--duration", arguments.duration, "--report", arguments.report)
        with run_load(command):
            cluster.run_command("cluster", "upgrade")
            time.sleep(1)
            token = cluster.run_command("token", "--operator").strip()
            upgrade_nodes(cluster, token)


if __name__ == "__main__":
    main()
