#!/usr/bin/env python3
"""Measures what pinned history costs: disk growth beside an object store, and the effect of age.

The report has the figures of `measure_growth.py fit`, `aged_ratios` of the oldest universe to the
youngest (medians), and every sample by age in hours.
"""

import argparse
import collections
import concurrent.futures
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from aged_cluster import AgedCluster, clone_cluster

TOOLS = Path(__file__).resolve().parents[1]
SCENARIOS = TOOLS.parent / "scenarios"
# Retained request outcomes, and data that awaits its first move, accumulate until then.
GROWTH_START_S = 660
RESTARTS_PER_RUN = 3
RATIO_SAMPLES = {"cpu": "cpu_cores", "memory": "memory_bytes", "landing": "landing_p99_ms",
                 "restart": "restart_s"}

Samples = dict[str, list[float]]


def run_scenario(command: list[str | Path], report_file: Path) -> dict:
    """Accepts a run whose bots were late, which the report's `is_load_offered` tells."""
    subprocess.run([*command, "--no-check", "--report", report_file], stdout=subprocess.DEVNULL)
    report = json.loads(report_file.read_text())
    if "error" in report:
        raise RuntimeError(f"subspace-bench failed: {report['error']}")
    return report


def measure_growth(arguments: argparse.Namespace, directory: Path) -> dict:
    end_s = GROWTH_START_S + arguments.growth_duration
    cluster, objects, samples = directory / "cluster", directory / "objects", directory / "samples"
    growth_tool = [sys.executable, str(TOOLS / "growth/measure_growth.py")]
    with samples.open("w") as output, subprocess.Popen(
            [*growth_tool, "sample", cluster, f"--duration={end_s}", "--object-directory", objects,
             "--server", arguments.bin_directory / "subspace"], stdout=output) as sampler:
        try:
            report = run_scenario(
                [sys.executable, TOOLS / "object_store/local_store.py", "--directory", objects,
                 "--delay-ms=30", "--", arguments.bin_directory / "subspace-bench", "run",
                 SCENARIOS / "sleeper_long.toml", f"--scale={arguments.growth_scale}",
                 f"--duration={end_s}", "--data-directory", cluster], directory / "report.json")
        finally:
            sampler.terminate()
    growth = json.loads(subprocess.check_output(
        [*growth_tool, "fit", samples, f"--start={GROWTH_START_S}", f"--end={end_s}",
         f"--scale={arguments.growth_scale}"]))
    return growth | {"growth_run": {
        key: report[key] for key in ("player_count", "updates_per_second", "is_load_offered")}}


def create_aged_cluster(arguments: argparse.Namespace, hours: str, directory: Path) -> None:
    unfinished = directory.with_name("unfinished")
    shutil.rmtree(unfinished, ignore_errors=True)
    subprocess.run(["nice", arguments.bin_directory / "subspace-age", SCENARIOS / "aged.toml",
                    f"--scale={arguments.scale}", f"--hours={hours}", "--data-directory",
                    unfinished], check=True)
    AgedCluster(arguments.bin_directory / "subspace", unfinished).build_orbit_indexes()
    unfinished.rename(directory)


def measure_aged_cluster(arguments: argparse.Namespace, directory: Path, samples: Samples) -> None:
    report = run_scenario(
        [arguments.bin_directory / "subspace-bench", "run", SCENARIOS / "aged.toml", "--aged",
         f"--scale={arguments.scale}", f"--duration={arguments.duration}", "--data-directory",
         directory], directory / "report.json")
    samples["cpu_cores"].append(report["server"]["cpu_cores"])
    samples["memory_bytes"].append(report["server"]["peak_memory_bytes"])
    samples["landing_p99_ms"].append(report["latency_ms"]["landing"]["p99"])
    for key in ("deliveries_per_second", "is_load_offered"):
        samples[key].append(report[key])
    cluster = AgedCluster(arguments.bin_directory / "subspace", directory)
    for _ in range(RESTARTS_PER_RUN):
        for key, seconds in zip(("restart_s", "restart_cpu_s"), cluster.measure_restart()):
            samples[key].append(round(seconds, 3))
    if len(samples["rebuild_s"]) < arguments.rebuilds:
        files = (directory / "node1/data").rglob("*")
        samples["replica_bytes"].append(sum(path.stat().st_size for path in files))
        samples["rebuild_s"].append(round(cluster.measure_rebuild(), 3))


def compare_ages(arguments: argparse.Namespace, directory: Path) -> dict:
    aged_root = arguments.aged_directory or directory
    for hours in arguments.hours:
        if not (aged_root / hours).exists():
            create_aged_cluster(arguments, hours, aged_root / hours)
    if arguments.runs == 0:
        return {}
    samples: dict[str, Samples] = {
        hours: collections.defaultdict(list) for hours in arguments.hours}
    for hours in arguments.hours * arguments.runs:
        clone_cluster(aged_root / hours, directory / "run")
        measure_aged_cluster(arguments, directory / "run", samples[hours])
        shutil.rmtree(directory / "run")
        print(f"{hours} hours: {json.dumps(samples[hours])}")
    youngest, oldest = (samples[select(samples, key=float)] for select in (min, max))
    ratios = {name: round(statistics.median(oldest[key]) / statistics.median(youngest[key]), 3)
              for name, key in RATIO_SAMPLES.items()}
    return {"aged_ratios": ratios, "scale": arguments.scale, "samples": samples}


def run_benchmark(arguments: argparse.Namespace, directory: Path) -> dict:
    if arguments.growth_duration == 0:
        return compare_ages(arguments, directory)
    # In sequence they would take over an hour. Growth does not depend on timing, and its steady
    # load affects all ages equally.
    with concurrent.futures.ThreadPoolExecutor() as executor:
        growth = executor.submit(measure_growth, arguments, directory)
        ages = compare_ages(arguments, directory)
        print("Waiting for the measurement of growth")
        return growth.result() | ages


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--report", type=Path, required=True)
    parser.add_argument("--bin-directory", type=Path, default=TOOLS.parent / "build/release/bin")
    parser.add_argument("--scale", type=float, default=0.001, help="of the aged universes")
    parser.add_argument("--hours", nargs="+", default=["1", "24", "720"], help="their ages")
    parser.add_argument("--aged-directory", type=Path,
                        help="keeps them for later calls with the same --scale; on the report's "
                             "file system")
    parser.add_argument("--runs", type=int, default=5, help="of each age, alternately")
    parser.add_argument("--duration", type=int, default=45, help="seconds of each run")
    parser.add_argument("--rebuilds", type=int, default=1, help="runs that also rebuild a node")
    parser.add_argument("--growth-scale", type=float, default=0.02, help="of sleeper_long")
    parser.add_argument("--growth-duration", type=int, default=1800, help="seconds; 0 skips it")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.report.resolve().parent) as directory:
        report = run_benchmark(arguments, Path(directory))
    arguments.report.write_text(json.dumps(report, indent=2) + "\n")
    print(json.dumps({key: value for key, value in report.items() if key != "samples"}, indent=2))


if __name__ == "__main__":
    main()
