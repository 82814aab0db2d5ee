"""Three real nodes on separate addresses, deployed with `subspace cluster configure`."""

import argparse
import contextlib
import json
import os
import ssl
import subprocess
import sys
import urllib.error
import urllib.request

from local_cluster import PROGRAM
from paths import REPOSITORY
from subspace import Client, Options

sys.path.append(str(REPOSITORY / "tools/drills"))
from deployment import Deployment  # noqa: E402


class Hosts(Deployment):
    # Loopback addresses that no concurrent test uses.
    subnet = f"127.{1 + os.getpid() // 256 % 255}.{os.getpid() % 256}"

    def found_cluster(self):
        self.run_command("cluster", "init", "--setting", "shard_count=3")

    def get_error(self, *words):
        command = [PROGRAM, *words, "--cluster", self.directory]
        result = subprocess.run(command, capture_output=True, text=True)
        assert result.returncode == 1
        return result.stderr

    def move_hosts(self, new_numbers):
        """Restarts the node of each host number that is a key at the value's address."""
        nodes = [self.manifest["nodes"][number - 1] for number in new_numbers]
        self.kill_nodes(nodes)
        self.run_command("cluster", "host", "move", *(
            f"{self.subnet}.{old}={self.subnet}.{new}" for old, new in new_numbers.items()))
        self.manifest = json.loads((self.directory / "cluster.json").read_text())
        self.start_nodes(nodes)

    def restart_with_https(self):
        self.kill_nodes(self.manifest["nodes"])
        for path in self.directory.glob("node*/node.toml"):
            path.write_text(path.read_text().replace(
                "[admin]", '[admin]\ncertificate_file = "node.crt"\nprivate_key_file = "node.key"'))
        path = self.directory / "cluster.json"
        path.write_text(path.read_text().replace("http://", "https://"))
        self.manifest = json.loads(path.read_text())
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=self.make_ssl_context()))
        self.start_nodes(self.manifest["nodes"])

    def make_ssl_context(self):
        return ssl.create_default_context(cafile=self.manifest["ca_certificate_file"])

    def has_recorded_addresses(self):
        records = [node["record"] for node in self.fetch_json("/v1/cluster/status")["nodes"]]
        return all(record[key] == node[key] for record, node in zip(records, self.manifest["nodes"])
                   for key in ("peer_address", "client_address", "admin_url"))

    def read_readiness(self, node):
        """Returns "ready", or why /readyz fails."""
        try:
            with self.opener.open(node["admin_url"] + "/readyz"):
                return "ready"
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError as error:
            return str(error)

    def make_player(self, player_id):
        token = self.run_command("token", "--player", player_id).strip()
        url = "tls://" + self.manifest["nodes"][0]["client_address"]
        return Client([url], token, Options(ssl_context=self.make_ssl_context()))


@contextlib.contextmanager
def deploy_hosts(directory, kind=Hosts):
    arguments = argparse.Namespace(
        program_directory=PROGRAM.parent, nodes_per_machine=1, first_port=7400)
    hosts = kind(arguments, directory)
    try:
        yield hosts
    finally:
        hosts.kill_nodes(hosts.list_running_nodes())
