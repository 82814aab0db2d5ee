"""Three real nodes, started by `subspace cluster up`."""

import contextlib
import itertools
import json
import math
import ssl
import subprocess
import tempfile
from pathlib import Path

from paths import BUILD_DIRECTORY
from subspace import Client, Location, Options, messages as v1
from subspace.orbit import load_solar_system

PROGRAM = BUILD_DIRECTORY / "bin/subspace"
SCHEMES = ("tcp", "ws", "tls", "wss")
TLS_SCHEMES = ("tls", "wss")

_player_ids = itertools.count(1)
_orbit_radii_m = itertools.count(8e6, 1e5)


class LocalCluster:
    def __init__(self, directory):
        self.directory = directory
        self.manifest = json.loads((directory / "cluster.json").read_text())

    def sign_token(self, *identity_flags):
        command = [PROGRAM, "token", "--cluster", self.directory, *identity_flags]
        return subprocess.check_output(command, text=True).strip()

    def sign_player_token(self, player_id=None, *flags):
        return self.sign_token(f"--player={player_id or next(_player_ids)}", *flags)


@contextlib.contextmanager
def run_cluster(has_tls, arguments=(), directory=None):
    with tempfile.TemporaryDirectory() as default_directory:
        directory = directory or default_directory
        command = [PROGRAM, "cluster", "up", "--json", "--data-directory", directory,
                   "--setting", "shard_count=6", *([] if has_tls else ["--no-tls"]), *arguments]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout.readline(), "`subspace cluster up` exited before it was ready"
                yield LocalCluster(Path(directory))
            finally:
                process.terminate()


class Endpoint:
    """A cluster as it is reached through one transport."""

    def __init__(self, cluster, scheme):
        self.cluster = cluster
        key = "websocket_address" if scheme.startswith("ws") else "client_address"
        self.nodes_by_url = {f"{scheme}://{node[key]}": node for node in cluster.manifest["nodes"]}

    def make_client(self, token, **options):
        context = ssl.create_default_context(cafile=self.cluster.manifest["ca_certificate_file"])
        return Client(self.nodes_by_url, token, Options(ssl_context=context, **options))

    def make_player(self, player_id=None, **options):
        return self.make_client(self.cluster.sign_player_token(player_id), **options)

    def make_operator(self):
        return self.make_client(self.cluster.sign_token("--operator"))


def make_vessel(**fields):
    """A vessel on a circular orbit from which no other test's vessel is visible."""
    earth = load_solar_system().bodies_by_name["Earth"]
    radius_m = next(_orbit_radii_m)
    location = Location(earth.body_id, (radius_m, 0, 0), (0, math.sqrt(earth.mu / radius_m), 0))
    return v1.NewVessel(state=location.to_state(), **fields)
