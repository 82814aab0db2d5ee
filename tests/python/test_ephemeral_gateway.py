"""Ephemeral gateways beside nodes that `cluster configure` has deployed."""

import contextlib
import os
import subprocess
from pathlib import Path
from typing import Iterator

import pytest

from admin_api import wait_until
from deployed_hosts import Hosts, deploy_hosts
from local_cluster import PROGRAM


@pytest.fixture
def hosts(tmp_path: Path) -> Iterator[Hosts]:
    with deploy_hosts(tmp_path) as hosts:
        hosts.found_cluster()
        hosts.run_command("cluster", "configure-shared", f"{hosts.subnet}.1", f"{hosts.subnet}.2")
        yield hosts


@contextlib.contextmanager
def run_gateway(hosts: Hosts, *overrides: str) -> Iterator[subprocess.Popen[str]]:
    variables = {"SUBSPACE__GATEWAY_ONLY": "true", "SUBSPACE__GATEWAY_LOOP_COUNT": "1",
                 "SUBSPACE__DATA_DIRECTORY": str(hosts.directory / "gateway")}
    for offset, key in enumerate(["CLIENT__", "PEER__", "ADMIN__", "CLIENT__WEBSOCKET_"]):
        variables[f"SUBSPACE__{key}LISTEN"] = f"{hosts.subnet}.9:{7400 + offset}"
    with subprocess.Popen([PROGRAM, "node", "--config", hosts.directory / "shared/node.toml",
                           *(f"--set={override}" for override in overrides)],
                          env=os.environ | variables, stderr=subprocess.PIPE, text=True) as gateway:
        try:
            yield gateway
        finally:
            gateway.terminate()


def list_readiness_errors(hosts: Hosts) -> list[str]:
    """Of each gateway; empty for one that is ready."""
    return [node.get("report", {}).get("readiness_error", "unreachable")
            for node in hosts.fetch_json("/v1/cluster/status")["nodes"][3:]]


def test_running_gateway_keeps_its_data_directory(hosts: Hosts) -> None:
    with run_gateway(hosts):
        wait_until(lambda: list_readiness_errors(hosts) == [""], timeout_s=60)
        with run_gateway(hosts) as second:
            assert "already running" in second.communicate(timeout=60)[1]
        assert (hosts.directory / "gateway/ephemeral/topology").exists()
    wait_until(lambda: list_readiness_errors(hosts) == [], timeout_s=20)


def test_gateway_without_the_keys_of_its_provider_is_not_ready(hosts: Hosts) -> None:
    # The path does not exist on the HTTP API of node 1.
    with run_gateway(hosts, f"tokens.jwks_url=http://{hosts.subnet}.1:7402/keys",
                     "tokens.issuer=provider", "tokens.audience=game"):
        expected_errors = ["tokens.jwks_url has not been read yet"]
        wait_until(lambda: list_readiness_errors(hosts) == expected_errors, timeout_s=60)


def test_gateway_exits_for_a_later_cluster_and_joins_it_with_the_same_disk(hosts: Hosts) -> None:
    with run_gateway(hosts) as gateway:
        wait_until(lambda: list_readiness_errors(hosts) == [""], timeout_s=60)
        hosts.kill_nodes(hosts.manifest["nodes"])
        (hosts.directory / "data").rename(hosts.directory / "old_data")
        hosts.start_nodes(hosts.manifest["nodes"])
        wait_until(lambda: all(map(hosts.is_listening, hosts.manifest["nodes"])), timeout_s=60)
        assert gateway.poll() is None
        hosts.found_cluster()
        assert "reaches only another cluster" in gateway.communicate(timeout=60)[1]
        assert gateway.returncode == 1
    with run_gateway(hosts):
        wait_until(lambda: list_readiness_errors(hosts) == [""], timeout_s=60)
