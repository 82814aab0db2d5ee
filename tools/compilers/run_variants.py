#!/usr/bin/env python3
"""Runs every server in build/variants once on 32 cores, four clusters at a time.

Usage: run_variants.py steady|writes ROUND_INDEX. Each round moves a variant to other CPUs.
"""
import json
import subprocess
import sys
from pathlib import Path

ARGUMENTS = {
    "steady": "build/steady.toml --scale 0.15 --nodes 4 --duration 14",
    "writes": "build/writes.toml --duration 13",
}


def start_run(workload: str, server: Path, first_cpu: int) -> "subprocess.Popen[bytes]":
    command = (f"build/gcc/bin/subspace-bench run {ARGUMENTS[workload]} --no-check "
               f"--server {server} --server-cpus {first_cpu}-{first_cpu + 3} "
               f"--bot-cpus {first_cpu + 4}-{first_cpu + 7} --report build/{server.name}.json "
               "--node-config client.overload_utilization=1")
    return subprocess.Popen(["timeout", "80", *command.split()], stdout=subprocess.DEVNULL)


def print_result(server: Path) -> None:
    text = Path(f"build/{server.name}.json").read_text()
    if not text:
        print(server.name, "failed")
        return
    report = json.loads(text)
    print(server.name, report["server"]["cpu_cores"], report["server"]["cpu_us_per_update"],
          report["latency_ms"]["update_ack"]["p99"], report["bots"]["cpu_cores"])


def main() -> None:
    workload, round_index = sys.argv[1], int(sys.argv[2])
    Path(f"build/{workload}.toml").write_text(
        f'base = "../scenarios/{workload}.toml"\nwarmup_s = 3\nramp_logins_per_node_second = 500\n')
    servers = sorted(Path("build/variants").resolve().iterdir())
    batch_count = (len(servers) + 3) // 4
    for batch_index in range(batch_count):
        batch = (servers[batch_index::batch_count] if round_index % 2
                 else servers[4 * batch_index:4 * batch_index + 4])
        runs = [start_run(workload, server, (index + round_index) % 4 * 8)
                for index, server in enumerate(batch)]
        for server, run in zip(batch, runs):
            run.wait()
            print_result(server)


if __name__ == "__main__":
    main()
