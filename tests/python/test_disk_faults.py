"""Real nodes whose syncs are slow or hang."""

import contextlib
import os
import resource
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from local_cluster import PROGRAM
from paths import BUILD_DIRECTORY

HANG_MS = 3_600_000


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "bin/subspace-slow-sync.so"))
    monkeypatch.setenv("SLOW_SYNC_FILE", str(tmp_path / "slow-sync"))
    with deploy_hosts(tmp_path) as hosts:
        yield hosts


@contextlib.contextmanager
def delay_syncs(hosts, delay_ms, path_text):
    (hosts.directory / "slow-sync").write_text(f"{delay_ms} {path_text}")
    yield
    (hosts.directory / "slow-sync").unlink()


def has_file(node, name):
    return (Path(node["data_directory"]) / name).exists()


def restart_nodes(hosts, emptied_nodes):
    nodes = hosts.manifest["nodes"]
    hosts.kill_nodes(hosts.list_running_nodes())
    for node in emptied_nodes:
        shutil.rmtree(node["data_directory"])
    hosts.start_nodes(nodes)
    wait_until(lambda: all(map(hosts.is_listening, nodes)))


def test_sigterm_ends_a_node_whose_disk_hangs(hosts):
    hosts.found_cluster()
    with delay_syncs(hosts, HANG_MS, "/data/node1"):
        hosts.processes[1].terminate()
        assert hosts.processes[1].wait(timeout=60) == 1


def has_blocked_sigterm(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("SigBlk:")[1].split()[0], 16) >> (signal.SIGTERM - 1) & 1


def test_sigterm_ends_a_node_whose_disk_hangs_during_its_start(hosts):
    nodes = hosts.manifest["nodes"][:1]
    hosts.found_cluster()
    hosts.kill_nodes(nodes)
    with delay_syncs(hosts, HANG_MS, "/data/node1"):
        hosts.start_nodes(nodes)
        wait_until(lambda: has_blocked_sigterm(hosts.processes[1]))
        hosts.processes[1].terminate()
        assert hosts.processes[1].wait(timeout=60) == 1


def test_node_serves_and_stops_while_its_log_blocks(hosts):
    nodes = hosts.manifest["nodes"][:1]
    hosts.found_cluster()
    hosts.kill_nodes(nodes)
    log = hosts.directory / "node1.log"
    log.unlink()
    os.mkfifo(log)

    def log_lines(line_count):
        while pipe.write(b"\n"):
            pass
        request = urllib.request.Request(
            nodes[0]["admin_url"] + "/v1/tokens", b'{"player_id": 1}',
            {"Authorization": f"Bearer {hosts.token}"})
        for _ in range(line_count):
            hosts.opener.open(request, timeout=30).close()

    with open(os.open(log, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        hosts.start_nodes(nodes)
        log.unlink()
        wait_until(lambda: hosts.is_listening(nodes[0]))
        log_lines(8300)
        wait_until(lambda: b"log lines, because standard error" in (pipe.read(1 << 20) or b""))
        log_lines(1)
        hosts.processes[1].terminate()
        assert hosts.processes[1].wait(timeout=60) == 0


def test_job_with_several_slow_syncs_is_no_hang(hosts):
    hosts.found_cluster()
    log = hosts.directory / "node3.log"
    # Storing a topology takes four syncs.
    with delay_syncs(hosts, 1800, "/data/node3"):
        hosts.run_command("admin", "settings", "set", "max_name_bytes=50")
        wait_until(lambda: "topology version 2" in log.read_text())
    assert "has closed its peer links" not in log.read_text()


@pytest.mark.parametrize("topology_count", [1, 2, 3])
def test_repeated_init_finishes_an_interrupted_one(hosts, topology_count):
    nodes = hosts.manifest["nodes"]
    command = [PROGRAM, "cluster", "init", "--setting", "shard_count=3"]
    with delay_syncs(hosts, HANG_MS, "/store/"):
        with subprocess.Popen([*command, "--cluster", hosts.directory]) as init:
            wait_until(lambda: all(has_file(node, "topology.copy") for node in nodes))
            init.kill()
        hosts.kill_nodes(nodes)
    restart_nodes(hosts, nodes[topology_count:])
    assert "other settings" in hosts.get_error("cluster", "init", "--setting", "shard_count=4")
    hosts.found_cluster()
    wait_until(hosts.is_healthy)
    cluster_id = hosts.fetch_json("/v1/node")["cluster_id"]
    hosts.found_cluster()
    assert hosts.fetch_json("/v1/node")["cluster_id"] == cluster_id
    assert "already belongs" in hosts.get_error("cluster", "init", "--setting", "shard_count=4")


def test_init_does_not_hide_lost_disks(hosts):
    nodes = hosts.manifest["nodes"]
    hosts.found_cluster()
    wait_until(lambda: not has_file(nodes[0], "founding"))
    restart_nodes(hosts, nodes[1:])
    assert "already belongs" in hosts.get_error("cluster", "init", "--setting", "shard_count=3")


@pytest.mark.parametrize("limit", [16, 30, 37, 63])
def test_low_descriptor_limit_is_reported(hosts, limit):
    node = hosts.manifest["nodes"][0]
    hosts.kill_nodes([node])
    result = subprocess.run(
        [PROGRAM, "node", "--config", node["config_file"]], capture_output=True, text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_NOFILE, (limit, limit)), timeout=30)
    assert result.returncode == 1
    assert f"the descriptor limit {limit} is below" in result.stderr
