"""A cluster as an operator reaches it: through HTTP and `subspace admin`."""

import json
import subprocess
import time
import urllib.error
import urllib.request

from local_cluster import PROGRAM

DAY_MS = 86_400_000
EARTH_ID = 4


class AdminApi:
    def __init__(self, cluster):
        self.cluster = cluster
        self.url = cluster.manifest["nodes"][0]["admin_url"]
        self.token = cluster.sign_token("--operator")

    def send_request(self, path, body=None, token=None, headers=()):
        """Returns the status and the text. A body that is not bytes is sent as JSON."""
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = dict(headers, Authorization=f"Bearer {self.token if token is None else token}")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            response = opener.open(urllib.request.Request(self.url + path, data, headers))
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    def fetch_json(self, path, body=None, **options):
        status, text = self.send_request(path, body, **options)
        assert status == 200, text
        return json.loads(text)

    def call_operator(self, kind, **body):
        return self.fetch_json(f"/v1/operator/{kind}", body)

    def run_command(self, *arguments, exit_code=0):
        """Returns standard output after a success, and otherwise standard error."""
        command = [PROGRAM, "admin", *map(str, arguments), "--cluster", self.cluster.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=120)
        assert result.returncode == exit_code, result.stderr
        return result.stderr if exit_code else result.stdout

    def run_json_command(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))


def make_imported_vessel(stamp=0, body_id=EARTH_ID, z_mm=6_400_000_000, **fields):
    """A vessel that is landed on the rotation axis, and so has the same position at all times."""
    motion = {"body_id": body_id, "is_landed": True, "z_mm": z_mm}
    return {"stamp": stamp, "vessel": {"state": {"motion": motion}, **fields}}


def wait_until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_s} s"
        time.sleep(0.1)
