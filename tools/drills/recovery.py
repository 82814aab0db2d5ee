"""Fills a cluster, then times a cold start and the replacement of a machine."""

import argparse
import os
import subprocess
import time

from deployment import Deployment, add_deployment_arguments, deploy_nodes, time_step, wait_until

CHECKPOINT_INTERVAL_S = 10


def fill_cluster(cluster: Deployment, vessel_count: int, write_seconds: int) -> None:
    cluster.run_command("cluster", "init", "--setting", "max_updates_per_second=1000000",
                        "--setting", "max_commands_per_second=100000")
    # Bot lag fails a run, but does not matter here: the volume is read from the cluster.
    subprocess.run(cluster.make_bench_command(
        "steady", "--scale", 0.01, "--duration", 1, "--vessel-count", vessel_count))
    subprocess.run(cluster.make_bench_command(
        "writes", "--scale", 2, "--workers", 6, "--duration", write_seconds,
        "--first-player-id", 1_000_000))
    # Saturation leaves a far longer log than the reference workload does.
    time.sleep(CHECKPOINT_INTERVAL_S)
    history = cluster.fetch_json("/v1/history")
    sizes_mb = {kind: int(size) // 3_000_000 for kind, size in history["disk_bytes"].items()}
    print(f"{history['universe']['vessel_count']} vessels; MB per replica: {sizes_mb}", flush=True)


def evict_cached_files(cluster: Deployment) -> None:
    for path in (cluster.directory / "data").rglob("*"):
        if path.is_file():
            with open(path, "rb") as file:
                os.fsync(file)
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def time_cold_start(cluster: Deployment) -> None:
    nodes = cluster.list_running_nodes()
    cluster.kill_nodes(nodes)
    evict_cached_files(cluster)
    with time_step("cold start"):
        cluster.start_nodes(nodes)
        wait_until(cluster.is_healthy)


def time_replacement(cluster: Deployment) -> None:
    lost_nodes = cluster.list_running_nodes()[-cluster.arguments.nodes_per_machine:]
    cluster.kill_nodes(lost_nodes)
    with time_step("three replicas after the replacement of a machine"):
        cluster.start_machines([4])
        cluster.run_command("cluster", "add", "--no-wait")
        wait_until(lambda: len(cluster.processes) == sum(
            "report" in node for node in cluster.fetch_json("/v1/cluster/status")["nodes"]))
        cluster.run_command("cluster", "drain", *(node["id"] for node in lost_nodes))
        wait_until(cluster.is_healthy)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_arguments(parser)
    parser.add_argument("--vessel-count", type=int, default=2_000_000)
    parser.add_argument("--write-seconds", type=int, default=120)
    arguments = parser.parse_args()
    with deploy_nodes(arguments, Deployment) as cluster:
        fill_cluster(cluster, arguments.vessel_count, arguments.write_seconds)
        time_cold_start(cluster)
        time_replacement(cluster)


if __name__ == "__main__":
    main()
