"""What a node's log and metrics tell an operator."""

import json

from admin_api import AdminApi, wait_until
from local_cluster import run_cluster


def test_each_line_of_a_json_log_is_an_object():
    with run_cluster(False, ["--nodes=1", '--set=log_format="json"']) as cluster:
        AdminApi(cluster).run_command("announce", 'a "quoted" text')
        log = cluster.directory / "node1/node.log"
        wait_until(lambda: "quoted" in log.read_text())
        lines = [json.loads(line) for line in log.read_text().splitlines()]
    assert all(list(line) == ["time", "level", "message"] for line in lines)
    assert any(line["message"].startswith("operator: announce") for line in lines)
