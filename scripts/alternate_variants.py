"""Alternates the switches of running nodes, and prints each variant's CPU by kind of thread."""
import collections
import glob
import mmap
import os
import struct
import sys
import time

path = os.environ["SUBSPACE_SWITCHES"]
seconds = float(sys.argv[1])
variants = sys.argv[2:]
switches = mmap.mmap(os.open(path, os.O_RDWR), 64)
threads = []
for process in glob.glob("/proc/[0-9]*"):
    try:
        if ("SUBSPACE_SWITCHES=" + path).encode() not in open(process + "/environ", "rb").read():
            continue
        for task in glob.glob(process + "/task/*"):
            kind = open(task + "/comm").read().strip().split("-")[0]
            if kind in ("gateway", "scene", "subspace", "bots"):
                threads.append((kind, task + "/schedstat"))
    except OSError:
        pass


def read_totals() -> collections.Counter:
    totals: collections.Counter = collections.Counter(time=time.monotonic())
    for kind, name in threads:
        try:
            run_time, _, slice_count = open(name).read().split()
        except OSError:
            continue
        totals[kind] += int(run_time) / 1e9
        totals[kind + "/wakes"] += int(slice_count)
    return totals


def select_variant(variant: str) -> None:
    values = [int(value) for value in variant.split(",")]
    switches[:64] = struct.pack("16i", *(values + [0] * (16 - len(values))))


sums = {variant: collections.Counter() for variant in variants}
end_time = time.monotonic() + seconds
while time.monotonic() < end_time:
    for variant in variants:
        select_variant(variant)
        time.sleep(0.03)
        start = read_totals()
        time.sleep(0.283)
        sums[variant].update(read_totals() - start)
select_variant(variants[0])
for variant, total in sums.items():
    elapsed = total.pop("time")
    print(variant, " ".join(f"{key} {value / elapsed:.4g}" for key, value in sorted(total.items())))
