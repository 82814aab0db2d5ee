"""What commands do and say when a node is lost or misconfigured."""

import contextlib
import http.server
import json
import shutil
import subprocess
import sys
import threading
import urllib.error
import urllib.request

import pytest

from admin_api import make_imported_vessel, wait_until
from deployed_hosts import deploy_hosts
from local_cluster import PROGRAM, Endpoint, make_vessel, run_cluster
from paths import REPOSITORY

sys.path.append(str(REPOSITORY / "tools/object_store"))
from local_store import run_local_store  # noqa: E402


def test_import_without_a_reply_says_that_the_outcome_is_unknown(admin, tmp_path):
    class ReplyDroppingProxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, text = admin.send_request(self.path)
            self.send_response(status)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode())

        def do_POST(self):
            admin.send_request(self.path, self.rfile.read(int(self.headers["Content-Length"])),
                               headers={"Idempotency-Key": self.headers["Idempotency-Key"]})

    path = tmp_path / "vessels.jsonl"
    path.write_text(json.dumps(make_imported_vessel()))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), ReplyDroppingProxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            result = subprocess.run(
                [PROGRAM, "admin", "import", "vessels", path, "--token", admin.token,
                 "--url", f"http://127.0.0.1:{proxy.server_port}"], capture_output=True, text=True)
        finally:
            proxy.shutdown()
    assert admin.run_json_command("history")["universe"]["vessel_count"] == "1"
    assert result.returncode == 1 and "the outcome is unknown" in result.stderr


@contextlib.contextmanager
def run_proxy(admin, prefix="", replacements=()):
    """Forwards every request. The (status, body) pairs replace the responses to the first POSTs."""
    replacements = list(replacements)

    class Proxy(http.server.BaseHTTPRequestHandler):
        def write_response(self, status, text):
            self.send_response(status)
            self.send_header("Content-Length", len(text.encode()))
            self.end_headers()
            self.wfile.write(text.encode())

        def do_GET(self):
            assert self.path.startswith(prefix + "/v1/")
            self.write_response(*admin.send_request(self.path.removeprefix(prefix)))

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            response = admin.send_request(
                self.path.removeprefix(prefix), body,
                headers={"Idempotency-Key": self.headers["Idempotency-Key"]})
            self.write_response(*(replacements.pop() if replacements else response))

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{proxy.server_port}{prefix}"
        finally:
            proxy.shutdown()


@pytest.mark.parametrize("response", [
    (502, "<h1>Bad Gateway</h1>"), (500, ""), (429, '{"message": "slow down"}'),
    (404, '{"code": 5, "message": "no route"}'), (200, "<h1>Maintenance</h1>")])
def test_response_of_a_proxy_is_retried_under_the_same_key(admin, response):
    text = f"after status {response[0]}"
    with run_proxy(admin, replacements=[response]) as url:
        admin.run_command("announce", text, "--url", url)
    page = admin.call_operator("read_chat", channel={"announcements": True})
    assert [message["text"] for message in page["chat"]["messages"]].count(text) == 1


def test_url_may_have_a_path(admin):
    with run_proxy(admin, prefix="/admin") as url:
        assert "shard_count" in admin.run_command("settings", "show", "--url", url + "/")


def test_node_outside_the_cluster_does_not_refuse_a_keyed_write(tmp_path):
    def get_error_code(kind, headers):
        request = urllib.request.Request(
            f"{node['admin_url']}/v1/operator/{kind}", b"{}",
            dict(headers, Authorization=f"Bearer {hosts.token}"))
        with pytest.raises(urllib.error.HTTPError) as failure:
            hosts.opener.open(request)
        with failure.value as response:
            return json.load(response)["code"]

    with deploy_hosts(tmp_path) as hosts:
        node = hosts.manifest["nodes"][0]
        wait_until(lambda: hosts.is_listening(node))
        assert get_error_code("grant_goods", {"Idempotency-Key": "a"}) == "OUTCOME_UNKNOWN"
        assert get_error_code("grant_goods", {}) == "UNAVAILABLE"
        assert get_error_code("get_account", {"Idempotency-Key": "a"}) == "UNAVAILABLE"


def test_backup_starts_over_if_a_replica_has_moved(tmp_path):
    class OutdatedStatusProxy(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = json.dumps(outdated.pop(self.path, None) or hosts.fetch_json(self.path)).encode()
            self.send_response(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with (deploy_hosts(tmp_path / "cluster") as hosts,
          http.server.ThreadingHTTPServer(("127.0.0.1", 0), OutdatedStatusProxy) as proxy):
        hosts.start_machines([4])
        hosts.found_cluster()
        wait_until(hosts.is_healthy)
        status = hosts.fetch_json("/v1/cluster/status")
        group = status["groups"][0]
        group["serving_nodes"] = list({1, 2, 3, 4} - set(group["placement"]["nodes"]))
        outdated = {"/v1/cluster/status": status}
        threading.Thread(target=proxy.serve_forever).start()
        try:
            subprocess.run([PROGRAM, "backup", "create", tmp_path / "backup", "--token",
                            hosts.token, "--url", f"http://127.0.0.1:{proxy.server_port}"],
                           check=True)
        finally:
            proxy.shutdown()
    assert not outdated and (tmp_path / "backup/backup.json").exists()


def restart_with_stores(hosts, stores):
    nodes = hosts.manifest["nodes"]
    hosts.kill_nodes(nodes)
    for path, store in zip(sorted(hosts.directory.glob("node*/node.toml")), stores):
        lines = [line.removeprefix("object_store.") for line in store.node_config]
        other_tables = path.read_text().partition("\n[object_store]")[0]
        path.write_text("\n".join([other_tables, "[object_store]", *lines]))
    hosts.start_nodes(nodes)
    wait_until(lambda: all(map(hosts.is_listening, nodes)))


@contextlib.contextmanager
def run_mirror(source, target):
    stop_event = threading.Event()

    def copy_objects():
        while not stop_event.wait(0.2):
            with contextlib.suppress(OSError):
                shutil.copytree(source.bucket_directory, target.bucket_directory,
                                dirs_exist_ok=True)

    thread = threading.Thread(target=copy_objects)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


async def test_restore_requires_all_nodes_to_have_one_bucket(tmp_path):
    backup = tmp_path / "backup"
    with (run_local_store(tmp_path / "store") as store,
          run_local_store(tmp_path / "other", delay_ms=500) as other_store):
        config = [*store.node_config, "object_store.upload_interval_s=1",
                  "replication.checkpoint_interval_s=1"]
        with run_cluster(False, [f"--set={value}" for value in config]) as cluster:
            async with Endpoint(cluster, "tcp").make_player(1) as player:
                for segment_id in (1, 2):
                    await player.launch(make_vessel(definition=b"craft %d" % segment_id))
                    wait_until(
                        lambda: any(store.bucket_directory.glob(f"*/shard-*/{segment_id:010}-*")))
            subprocess.run([PROGRAM, "backup", "create", backup, "--cluster", cluster.directory],
                           check=True)
        with deploy_hosts(tmp_path / "hosts") as hosts:
            restart_with_stores(hosts, [store, store, other_store])
            message = hosts.get_error("backup", "restore", backup)
            assert "node 3" in message and "another bucket" in message
            with run_mirror(store, other_store):
                assert "another bucket" in hosts.get_error("backup", "restore", backup)
            restart_with_stores(hosts, [store] * 3)
            hosts.run_command("backup", "restore", backup)
