"""What an operator's connection may do after a key change, and what the log says of refusals."""

import os
import re
import shutil
import signal
import subprocess

import pytest

from admin_api import AdminApi, wait_until
from local_cluster import PROGRAM, Endpoint, run_cluster
from subspace import RequestError, messages as v1


def read_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.glob("node*/node.log"))


def reload_nodes(cluster):
    nodes = cluster.manifest["nodes"]
    expected_count = read_logs(cluster).count("reloaded log_level") + len(nodes)
    for node in nodes:
        os.kill(node["pid"], signal.SIGHUP)
    wait_until(lambda: read_logs(cluster).count("reloaded log_level") == expected_count)


async def test_connection_loses_its_rights_with_its_key():
    with run_cluster(has_tls=False) as cluster:
        async with Endpoint(cluster, "tcp").make_operator() as operator:
            reload_nodes(cluster)
            await operator.send(v1.Announce(text="with the key"))

            (cluster.directory / "operator.key").unlink()
            subprocess.check_call(
                [PROGRAM, "token", "--generate-key-pair", cluster.directory / "operator"])
            for node_directory in cluster.directory.glob("node*"):
                shutil.copy(cluster.directory / "operator.pub", node_directory)
            reload_nodes(cluster)
            with pytest.raises(RequestError):
                await operator.send(v1.Announce(text="without the key"))
        page = AdminApi(cluster).call_operator("read_chat", channel={"announcements": True})
        assert [message["text"] for message in page["chat"]["messages"]] == ["with the key"]


def test_refused_requests_are_logged(admin):
    moderator_token = admin.run_command("token", "--moderator", "--subject", "ada").strip()
    assert admin.send_request("/v1/operator/erase_account", {"player_id": 0})[0] == 400
    assert admin.send_request("/v1/operator/remove_vessel", {}, moderator_token)[0] == 403
    for line in (r'erase_account .*: INVALID_ARGUMENT; by operator ".+"',
                 r'/v1/operator/remove_vessel: PERMISSION_DENIED; by moderator "ada"'):
        wait_until(lambda: re.search(f"operator: {line}$", read_logs(admin.cluster), re.MULTILINE))
