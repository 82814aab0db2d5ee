#!/usr/bin/env python3
"""Samples a local cluster's disk use by kind of data and its memory, and fits their growth.

measure_growth.py sample DATA_DIRECTORY --duration 2400 > samples.jsonl
measure_growth.py fit samples.jsonl --start 600 --scale 0.01
"""

import argparse
import collections
import contextlib
import functools
import json
import os
import re
import statistics
import time
from pathlib import Path

SAMPLE_INTERVAL_S = 5
TABLE_PROPERTY = re.compile(rb"name(default|state|chat|heads|keyframes|detail|tubes|definitions)")
KINDS_BY_PREFIX = {"log-": "log", "spare-": "log", "orbit-index-": "orbit_index"}
# The size of these has a limit that does not depend on the length of history.
BOUNDED_KINDS = ("log", "detail", "other", "memory")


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


def read_memory_bytes(store_lock: Path) -> int:
    """Returns the anonymous memory of the process that holds `store_lock`, or 0 if none does."""
    pattern = rf"WRITE (\d+) \w+:\w+:{store_lock.stat().st_ino} "
    holder = re.search(pattern, Path("/proc/locks").read_text())
    status = Path(f"/proc/{holder[1]}/status").read_text() if holder else ""
    return 1024 * sum(map(int, re.findall(r"(?:RssAnon|RssShmem|VmSwap):\s*(\d+)", status)))


def measure_object_bytes(directory: Path) -> int:
    """Includes MinIO's metadata, a few hundred bytes for each object."""
    byte_count = 0
    for parent, _, names in os.walk(directory):
        for name in names if ".minio.sys" not in parent else []:
            with contextlib.suppress(OSError):
                byte_count += Path(parent, name).stat().st_size
    return byte_count


def sample_cluster(arguments: argparse.Namespace) -> None:
    start_time = time.monotonic()
    while (elapsed_s := time.monotonic() - start_time) < arguments.duration:
        for store_lock in sorted(arguments.data_directory.glob("**/store/LOCK")):
            node_directory = store_lock.parents[1]
            sizes = collections.Counter(memory=read_memory_bytes(store_lock))
            for path in node_directory.rglob("*"):
                with contextlib.suppress(OSError):
                    sizes[classify_file(path)] += path.stat().st_blocks * 512
            if arguments.object_directory:
                sizes["object_store"] = measure_object_bytes(arguments.object_directory)
            sample = {"time_s": round(elapsed_s), "node": str(node_directory), "bytes": sizes}
            print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL_S)


def find_window_minima(samples: list[dict], kind: str, window_s: int) -> list[tuple[int, int]]:
    """Returns (bytes, time_s) pairs. Overwritten values accumulate between compactions."""
    windows = collections.defaultdict(list)
    for sample in samples:
        index = (sample["time_s"] - samples[0]["time_s"]) // window_s
        windows[index].append((sample["bytes"].get(kind, 0), sample["time_s"]))
    return [min(window) for window in windows.values()]


def fit_growth(arguments: argparse.Namespace) -> None:
    samples_by_node = collections.defaultdict(list)
    kinds = set()
    for sample in map(json.loads, arguments.samples.read_text().splitlines()):
        if arguments.start <= sample["time_s"] < arguments.end and sample["bytes"]["memory"]:
            samples_by_node[sample["node"]].append(sample)
            kinds.update(sample["bytes"])
    print(f"{'mean of the nodes':20}{'first MB':>10}{'last MB':>10}{'GB/h at full size':>20}")
    total = 0.0
    for kind in sorted(kinds, key=lambda kind: (kind in BOUNDED_KINDS, kind)):
        rows = []
        for samples in samples_by_node.values():
            sizes, times = zip(*find_window_minima(samples, kind, arguments.window), strict=True)
            slope = statistics.linear_regression(times, sizes).slope
            rows.append((sizes[0] / 1e6, sizes[-1] / 1e6, slope * 3600 / arguments.scale / 1e9))
        first, last, growth = map(statistics.fmean, zip(*rows, strict=True))
        total += 0 if kind in (*BOUNDED_KINDS, "object_store") else growth
        label = f"{kind} (bounded)" if kind in BOUNDED_KINDS else kind
        print(f"{label:20}{first:10.2f}{last:10.2f}{growth:20.3f}")
    print(f"{'all unbounded kinds on a node':40}{total:20.3f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    sample = commands.add_parser("sample")
    sample.add_argument("data_directory", type=Path)
    sample.add_argument("--duration", type=int, required=True, help="seconds")
    sample.add_argument("--object-directory", type=Path, help="as given to local_store.py")
    sample.set_defaults(run=sample_cluster)
    fit = commands.add_parser("fit")
    fit.add_argument("samples", type=Path)
    fit.add_argument("--start", type=int, default=0, help="seconds")
    fit.add_argument("--end", type=float, default=float("inf"), help="seconds")
    fit.add_argument("--window", type=int, default=120, help="seconds that include a compaction")
    fit.add_argument("--scale", type=float, default=1, help="as given to subspace-bench")
    fit.set_defaults(run=fit_growth)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
