#!/usr/bin/env python3
"""Samples a local cluster's disk use, memory and object store requests, and fits their growth.

measure_growth.py sample DATA_DIRECTORY --duration 2400 > samples.jsonl
measure_growth.py fit samples.jsonl --start 600 --scale 0.01
"""

import argparse
import collections
import contextlib
import functools
import http.client
import json
import os
import re
import statistics
import subprocess
import time
import urllib.parse
from pathlib import Path

SAMPLE_INTERVAL_S = 10
REPLICA_COUNT = 3
TABLE_PROPERTY = re.compile(
    rb"name(default|state|chat|heads|keyframes|detail|tubes|definitions|event_stream|queues)")
REQUEST_COUNTER = re.compile(
    r'^subspace_object_store_(?:requests_total\{kind="(\w+)"\}|(\w+_fetches)_total) (.*)', re.M)
KINDS_BY_PREFIX = {"log-": "log", "spare-": "log", "orbit-index-": "orbit_index"}
# The size of these has a limit that does not depend on the length of history.
BOUNDED_KINDS = ("log", "detail", "event_stream", "other", "memory")
# Overwritten values make the files of these vary between one and two times their live bytes, which
# is more than an hour of history adds. So their live bytes are counted instead.
OVERWRITTEN_TABLES = ("heads", "state", "queues")


@functools.cache
def read_table_name(path: Path) -> str:
    """Raises OSError for a file that RocksDB is still writing."""
    with path.open("rb") as file:
        file.seek(max(0, path.stat().st_size - 4096))
        match = TABLE_PROPERTY.search(file.read())
    if not match:
        raise OSError(f"{path} has no table properties")
    return match[1].decode()


def classify_file(path: Path) -> str:
    if path.suffix == ".sst":
        return read_table_name(path)
    kinds = (kind for prefix, kind in KINDS_BY_PREFIX.items() if path.name.startswith(prefix))
    return next(kinds, "other")


def measure_live_bytes(store_directory: Path, table: str) -> int:
    """Of the uncompressed values. It fails if a compaction deletes a file meanwhile."""
    output = subprocess.check_output(
        ["ldb", f"--db={store_directory}", f"--column_family={table}", "dump", "--count_only"],
        stderr=subprocess.DEVNULL, text=True)
    [(value_count, mean_bytes)] = re.findall(r"Count: (\d+) Average: ([\d.]+)", output)
    return round(int(value_count) * float(mean_bytes))


def read_memory_bytes(store_lock: Path) -> int:
    """Returns the anonymous memory of the process that holds `store_lock`, or 0 if none does."""
    pattern = rf"WRITE (\d+) \w+:\w+:{store_lock.stat().st_ino} "
    holder = re.search(pattern, Path("/proc/locks").read_text())
    status = Path(f"/proc/{holder[1]}/status").read_text() if holder else ""
    return 1024 * sum(map(int, re.findall(r"(?:RssAnon|RssShmem|VmSwap):\s*(\d+)", status)))


def measure_node_bytes(node_directory: Path) -> dict[str, int]:
    sizes = collections.Counter(memory=read_memory_bytes(node_directory / "store/LOCK"))
    for path in node_directory.rglob("*"):
        with contextlib.suppress(OSError):
            sizes[classify_file(path)] += path.stat().st_blocks * 512
    for table in OVERWRITTEN_TABLES:
        sizes[table] = measure_live_bytes(node_directory / "store", table)
    return sizes


def measure_object_bytes(directory: Path) -> int:
    """Includes MinIO's metadata, a few hundred bytes for each object."""
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names if ".minio.sys" not in parent else []:
            with contextlib.suppress(OSError):
                byte_count += Path(parent, name).stat().st_size
    return byte_count


def fetch_request_counts(admin_url: str, token: str) -> dict[str, float]:
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(admin_url).netloc, timeout=5)
    with contextlib.closing(connection):
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {token}"})
        metrics = connection.getresponse().read().decode()
    return {kind or name: float(count) for kind, name, count in REQUEST_COUNTER.findall(metrics)}


def print_samples(arguments: argparse.Namespace, time_s: int) -> None:
    manifest = json.loads((arguments.data_directory / "cluster.json").read_text())
    token = subprocess.check_output(
        [arguments.server, "token", "--monitor", "--cluster", arguments.data_directory], text=True)
    object_bytes = arguments.object_directory and measure_object_bytes(arguments.object_directory)
    for node in manifest["nodes"]:
        sample = {"time_s": time_s, "node": node["id"],
                  "bytes": measure_node_bytes(Path(node["data_directory"])),
                  "object_bytes": object_bytes or 0,
                  "requests": fetch_request_counts(node["admin_url"], token.strip())}
        print(json.dumps(sample), flush=True)


def sample_cluster(arguments: argparse.Namespace) -> None:
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < arguments.duration:
        try:
            print_samples(arguments, round(elapsed_s))
        except (OSError, http.client.HTTPException, subprocess.CalledProcessError) as error:
            # Expected while nodes start, and when a compaction ends during a scan.
            print(json.dumps({"time_s": round(elapsed_s), "error": str(error)}), flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


def find_window_minima(samples: list[dict], kind: str, window_s: int) -> list[tuple[int, int]]:
    """Returns (bytes, time_s) pairs. Overwritten values accumulate between compactions."""
    windows = collections.defaultdict(list)
    for sample in samples:
        index = (sample["time_s"] - samples[0]["time_s"]) // window_s
        windows[index].append((sample["bytes"].get(kind, 0), sample["time_s"]))
    return [min(window) for window in windows.values()]


def fit_slope(points: list[tuple[int, int]]) -> float:
    """`points` are (value, time_s) pairs."""
    values, times = zip(*points, strict=True)
    return statistics.linear_regression(times, values).slope


def read_samples(arguments: argparse.Namespace) -> list[list[dict]]:
    """Returns a list for each node."""
    samples_by_node = collections.defaultdict(list)
    last_error = None
    for sample in map(json.loads, arguments.samples.read_text().splitlines()):
        if "error" in sample:
            last_error = sample["error"]
        elif arguments.start <= sample["time_s"] < arguments.end:
            samples_by_node[sample["node"]].append(sample)
    if not samples_by_node:
        raise SystemExit(f"{arguments.samples} has no sample from {arguments.start} to "
                         f"{arguments.end} s; the sampler's last error was: {last_error}")
    return list(samples_by_node.values())


def fit_growth(arguments: argparse.Namespace) -> None:
    """Prints JSON. Rates are at full size, and local ones per replica."""
    def scale_growth(bytes_per_second: float) -> float:
        return round(bytes_per_second * 3600 / arguments.scale / 1e9, 3)

    nodes = read_samples(arguments)
    growth = {}
    for kind in sorted({kind for samples in nodes for kind in samples[-1]["bytes"]}):
        slopes = (fit_slope(find_window_minima(node, kind, arguments.window)) for node in nodes)
        growth[kind] = scale_growth(sum(slopes) / min(len(nodes), REPLICA_COUNT))
    bounded_growth = {kind: growth.pop(kind, 0) for kind in BOUNDED_KINDS}
    request_rates: dict[str, float] = collections.defaultdict(float)
    for first, *_, last in nodes:
        for kind, count in last["requests"].items():
            rate = (count - first["requests"][kind]) / (last["time_s"] - first["time_s"])
            request_rates[kind] += rate / arguments.scale
    print(json.dumps({
        "local_gb_per_hour": round(sum(growth.values()), 3),
        "local_gb_per_hour_by_kind": growth,
        "bounded_gb_per_hour_by_kind": bounded_growth,
        "store_gb_per_hour": scale_growth(
            fit_slope([(sample["object_bytes"], sample["time_s"]) for sample in nodes[0]])),
        "store_requests_per_second": {
            kind: round(rate, 1) for kind, rate in request_rates.items()}}, indent=2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample")
    sample.add_argument("data_directory", type=Path)
    sample.add_argument("--duration", type=int, required=True, help="seconds")
    sample.add_argument("--object-directory", type=Path, help="as given to local_store.py")
    sample.add_argument("--server", type=Path, help="the subspace program",
                        default=Path(__file__).resolve().parents[2] / "build/release/bin/subspace")
    sample.set_defaults(run=sample_cluster)
    fit = commands.add_parser("fit")
    fit.add_argument("samples", type=Path)
    fit.add_argument("--start", type=int, default=0, help="seconds")
    fit.add_argument("--end", type=float, default=float("inf"), help="seconds")
    fit.add_argument("--window", type=int, default=150, help="seconds that include a compaction")
    fit.add_argument("--scale", type=float, default=1, help="as given to subspace-bench")
    fit.set_defaults(run=fit_growth)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
