"""What a node's log and metrics tell an operator."""

import json
import shutil
import time

import pytest
from prometheus_client.parser import text_string_to_metric_families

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


def test_metrics_state_the_version_the_free_disk_and_the_certificates_expiry(admin):
    families = text_string_to_metric_families(admin.send_request("/metrics")[1])
    samples = {family.name.removeprefix("subspace_"): family.samples for family in families}
    version = admin.fetch_json("/v1/cluster/status")["nodes"][0]["report"]["version"]
    assert version and samples["node_info"][0].labels["version"] == version
    capacity = shutil.disk_usage(admin.cluster.directory).total
    assert 0 < samples["disk_free_bytes"][0].value < capacity
    assert samples["disk_capacity_bytes"][0].value == pytest.approx(capacity)
    expiry_time = pytest.approx(time.time() + 3650 * 86_400, abs=3600)
    assert {sample.labels["key"]: sample.value
            for sample in samples["certificate_expiry_timestamp_seconds"]} == {
        "peer.ca_file": expiry_time, "peer.certificate_file": expiry_time}
