"""One benchmark run whose bots are divided among several processes."""

import json
import subprocess
from pathlib import Path
from typing import Any, Iterator

import pytest

from local_cluster import LocalCluster, run_cluster
from paths import BUILD_DIRECTORY, REPOSITORY

BENCH = BUILD_DIRECTORY / "bin/subspace-bench"
PART_NUMBERS = (0, 1, 2)
SCENARIO = f"""
base = "{REPOSITORY}/scenarios/steady.toml"
duration_s = 8
warmup_s = 0
max_bot_lag_ms = 1_000_000
faults = [{{ at_s = 7, duration_s = 5, kind = "external" }}]
cohorts = [{{ name = "groups", actions_per_hour = {{ chat = 600, trade = 300, login = 0 }} }}]
"""


def start_part(cluster: LocalCluster, directory: Path, number: int) -> subprocess.Popen[bytes]:
    nodes = cluster.manifest["nodes"]
    command = [
        BENCH, "run", directory / "scenario.toml", "--scale", "0.003", "--partition", f"{number}/2",
        "--connect", ",".join(node["client_address"] for node in nodes),
        "--token-key", cluster.manifest["token_key_file"],
        "--operator-key", cluster.manifest["operator_key_file"],
        "--ca", cluster.manifest["ca_certificate_file"],
        "--local-gateways", nodes[number]["client_address"],
        "--data-node-pids", str(nodes[number]["pid"]),
        "--record", directory / f"record{number}", "--report", directory / f"{number}.json"]
    return subprocess.Popen(command)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("parts")
    (directory / "scenario.toml").write_text(SCENARIO)
    with run_cluster(has_tls=True) as cluster:
        processes = [start_part(cluster, directory, number) for number in PART_NUMBERS]
        try:
            assert [process.wait(timeout=300) for process in processes] == [0, 0, 0]
        finally:
            for process in processes:
                process.kill()
        yield directory


def merge_reports(directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([str(BENCH), "merge", "--report", "all.json", *arguments], cwd=directory,
                          capture_output=True, text=True)


def read_report(directory: Path, name: object) -> Any:
    return json.loads((directory / f"{name}.json").read_text())


def test_merged_report_sums_the_parts(run_directory: Path) -> None:
    result = merge_reports(run_directory, "2.json", "0.json", "1.json",
                           "--record", "record1", "record2")
    assert result.returncode == 0, result.stdout + result.stderr
    merged = read_report(run_directory, "all")
    parts = [read_report(run_directory, number) for number in PART_NUMBERS]
    assert merged["violation_count"] == 0
    assert not merged["is_sample_check"] and "is a sample" not in result.stdout
    assert merged["player_count"] == merged["peak_online_count"] == 180
    assert merged["vessel_count"] == 6000
    for wait in ("update_ack", "update_delivery", "chat"):
        counts = [part["latency_ms"][wait]["count"] for part in parts]
        assert counts[0] == 0 and counts[1] > 0 and counts[2] > 0
        assert merged["latency_ms"][wait]["count"] == sum(counts)
    assert merged["faults"][0]["write_gap_ms"] == max(
        part["faults"][0]["write_gap_ms"] for part in parts)
    assert list(merged["server"]["threads"]["subspace"]["nodes"]) == ["1", "2", "3"]
    assert merged["server"]["cpu_cores"] == pytest.approx(
        sum(part["server"]["cpu_cores"] for part in parts), rel=0.2)
    digest = subprocess.check_output([BENCH, "digest", run_directory / "all.json"], text=True)
    assert digest.startswith("180 players")


def test_records_are_complete_only_together(run_directory: Path) -> None:
    def check_records(*names: str) -> int:
        return subprocess.run([BUILD_DIRECTORY / "bin/subspace-check", *names], cwd=run_directory,
                              stdout=subprocess.DEVNULL).returncode

    assert check_records("record1", "record2") == 0
    assert check_records("record1") == 1
    assert check_records("--sample", "record1") == 0


def test_merged_report_sums_the_checks_of_the_parts(run_directory: Path) -> None:
    assert merge_reports(run_directory, "0.json", "1.json", "2.json").returncode == 0
    merged = read_report(run_directory, "all")
    assert merged["violation_count"] == 0 and merged["checked"]["players"] == 180
    counts = [read_report(run_directory, number)["checked"]["views"] for number in (1, 2)]
    assert min(counts) > 0 and merged["checked"]["views"] == sum(counts)


@pytest.mark.parametrize("arguments", [[], ["--record", "record1", "--sample"]])
def test_merged_report_states_that_its_check_is_a_sample(
    run_directory: Path, arguments: list[str]
) -> None:
    result = merge_reports(run_directory, "1.json", "2.json", *arguments)
    assert result.returncode == 0 and "The check is a sample" in result.stdout
    assert read_report(run_directory, "all")["is_sample_check"]
    assert read_report(run_directory, 1)["is_sample_check"]
    digest = subprocess.check_output([BENCH, "digest", run_directory / "all.json"], text=True)
    assert "violations 0 in a sample" in digest


@pytest.mark.parametrize("arguments, error", [
    (["1.json", "2.json", "--record", "record1"], "the run has 2 parts, but --record names 1"),
    (["1.json"], "the run has 2 parts, but the reports are those of parts [1]"),
    (["1.json", "1.json"], "those of parts [1, 1]"),
    (["1.json", "scenario.toml"], "scenario.toml is not the report of a finished part"),
])
def test_merge_refuses_other_inputs(run_directory: Path, arguments: list[str], error: str) -> None:
    result = merge_reports(run_directory, *arguments)
    assert result.returncode == 1 and error in result.stderr
