"""Nodes that are configured with host names, behind a mock resolver."""

import socket
import time
from pathlib import Path

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts
from paths import BUILD_DIRECTORY
from subspace import Client, Options


@pytest.fixture
def hosts(tmp_path, monkeypatch):
    (tmp_path / "names").mkdir()
    monkeypatch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "test/libmock_resolver.so"))
    monkeypatch.setenv("MOCK_RESOLVER_DIRECTORY", str(tmp_path / "names"))
    with deploy_hosts(tmp_path) as hosts:
        yield hosts


def set_records(hosts, delay_ms=0, is_failing=False):
    for number in (1, 2, 3):
        address = "invalid" if is_failing else f"{hosts.subnet}.{number}"
        (hosts.directory / f"names/node{number}.test").write_text(f"{address} {delay_ms}")


def restart_with_peer_names(hosts):
    nodes = hosts.manifest["nodes"]
    hosts.kill_nodes(nodes)
    overrides = "".join(f'{node["id"]} = "node{node["id"]}.test:7401"\n' for node in nodes)
    for node in nodes:
        with open(node["config_file"], "a") as config:
            config.write(f"[peer.address_overrides]\n{overrides}")
    hosts.start_nodes(nodes)


def test_nodes_link_although_each_lookup_outlasts_the_dial(hosts):
    hosts.found_cluster()
    set_records(hosts, delay_ms=3000)
    restart_with_peer_names(hosts)
    wait_until(hosts.is_healthy)


def test_peers_redial_a_node_while_the_name_server_fails(hosts):
    hosts.found_cluster()
    set_records(hosts)
    restart_with_peer_names(hosts)
    wait_until(hosts.is_healthy)
    # The first restart makes both peers look the node up.
    for is_failing in (False, True):
        set_records(hosts, is_failing=is_failing)
        hosts.kill_nodes(hosts.manifest["nodes"][:1])
        wait_until(lambda: not hosts.is_listening(hosts.manifest["nodes"][0]))
        hosts.start_nodes(hosts.manifest["nodes"][:1])
        wait_until(hosts.is_healthy)


def test_node_whose_name_is_loopback_on_its_own_host_is_reachable(hosts):
    node = hosts.manifest["nodes"][0]
    hosts.kill_nodes([node])
    (hosts.directory / "names/node1.test").write_text("127.0.1.1 0")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    config_file = Path(node["config_file"])
    config_file.write_text(
        config_file.read_text().replace(node["peer_address"], f"node1.test:{port}"))
    hosts.start_nodes([node])
    wait_until(lambda: hosts.is_listening(node))
    socket.create_connection((f"{hosts.subnet}.1", port)).close()


async def test_python_sdk_connects_while_lookups_are_slow_or_fail(plaintext_cluster, monkeypatch):
    resolve_host = socket.getaddrinfo
    failures = []

    def resolve_host_slowly(host, *arguments, **options):
        if host == "play.test":
            time.sleep(8)
            if failures:
                raise failures[0]
        return resolve_host("127.0.0.1", *arguments, **options)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host_slowly)
    address = plaintext_cluster.manifest["nodes"][0]["client_address"]
    for _ in range(2):
        async with Client(address.replace("127.0.0.1", "play.test"),
                          plaintext_cluster.sign_player_token(), Options(request_timeout_s=30)):
            failures.append(socket.gaierror("the name server fails"))
