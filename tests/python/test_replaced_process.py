"""Node 3 hangs, and is started at another address with an empty disk."""

import json
import shutil
import signal
from pathlib import Path

import pytest

from admin_api import wait_until
from deployed_hosts import deploy_hosts

REFUSAL = "another process has taken node id 3"


@pytest.fixture
def hosts(tmp_path):
    """The manifest lists the paused process last, under the id 4. It lacks the account 7."""
    with deploy_hosts(tmp_path) as hosts:
        hosts.found_cluster()
        wait_until(hosts.is_healthy)
        hung_node = hosts.manifest["nodes"][2]
        config_file = Path(hung_node["config_file"])
        shutil.copytree(config_file.parent, tmp_path / "hung")
        hung_node.update(id=4, config_file=tmp_path / "hung/node.toml")
        hosts.processes[4] = hosts.processes.pop(3)
        hosts.processes[4].send_signal(signal.SIGSTOP)

        hosts.run_command("cluster", "host", "move", f"{hosts.subnet}.3={hosts.subnet}.4")
        hosts.manifest = json.loads((tmp_path / "cluster.json").read_text())
        hosts.manifest["nodes"].append(hung_node)
        config_file.write_text(
            config_file.read_text().replace(hung_node["data_directory"], str(tmp_path / "empty")))
        hosts.start_nodes(hosts.manifest["nodes"][2:3])
        wait_until_ready(hosts, hosts.manifest["nodes"][:3])
        accounts = [{"player_id": 7, "time": 1}]
        hosts.fetch_json("/v1/operator/create_accounts", {"accounts": accounts})
        yield hosts


def wait_until_ready(hosts, nodes):
    wait_until(lambda: all(hosts.read_readiness(node) == "ready" for node in nodes))


@pytest.mark.parametrize("loses_disk", [False, True])
def test_restarted_peers_refuse_the_earlier_process(hosts, loses_disk):
    *peers, replacement, hung_node = hosts.manifest["nodes"]
    hosts.kill_nodes(peers)
    if loses_disk:
        shutil.rmtree(peers[0]["data_directory"])
    hosts.processes[3].send_signal(signal.SIGSTOP)
    hosts.processes[4].send_signal(signal.SIGCONT)
    hosts.start_nodes(peers)
    wait_until(lambda: REFUSAL in hosts.read_readiness(hung_node)
               or hosts.read_readiness(peers[1]) == "ready")
    assert REFUSAL in hosts.read_readiness(hung_node)

    hosts.processes[3].send_signal(signal.SIGCONT)
    wait_until_ready(hosts, [*peers, replacement])
    assert "account" in hosts.fetch_json("/v1/operator/get_account", {"player_id": 7})


def test_hung_machine_that_reboots_on_its_old_disk_displaces_the_replacement(hosts):
    *peers, replacement, hung_node = hosts.manifest["nodes"]
    hosts.kill_nodes([hung_node])
    hosts.start_nodes([hung_node])
    wait_until_ready(hosts, [*peers, hung_node])
    assert "account" in hosts.fetch_json("/v1/operator/get_account", {"player_id": 7})
    wait_until(lambda: REFUSAL in hosts.read_readiness(replacement))
