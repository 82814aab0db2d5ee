"""packaging/alerts.yml under Prometheus's own rule tester."""

import json
import subprocess

import pytest

from paths import REPOSITORY

HEALTHY_SERIES = {
    'up{job="subspace",instance="a"}': "1x60",
    'subspace_ready{instance="a"}': "1x60",
    'subspace_view_complete{instance="a"}': "1x60",
    'subspace_replica_leader{instance="a",shard="0"}': "1x60",
}


def expect_alerts(directory, series, expected_severities):
    """After an hour of one sample a minute, exactly the given alerts fire."""
    samples = [{"labels": f'{{alertname="{name}",severity="{severity}"}}', "value": 1}
               for name, severity in expected_severities.items()]
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{
            "expr": 'max by (alertname, severity) (ALERTS{alertstate="firing"})',
            "eval_time": "60m", "exp_samples": samples}]}
    path = directory / "test.json"
    path.write_text(
        json.dumps({"rule_files": [str(REPOSITORY / "packaging/alerts.yml")], "tests": [test]}))
    result = subprocess.run(["promtool", "test", "rules", path], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr


def test_healthy_cluster_raises_no_alert(tmp_path):
    expect_alerts(tmp_path, HEALTHY_SERIES, {})


def test_total_outage_is_critical(tmp_path):
    series = dict.fromkeys(HEALTHY_SERIES, "1x50 stale")
    series['up{job="subspace",instance="a"}'] = "1x50 0x10"
    expect_alerts(
        tmp_path, series, {"SubspaceNoNodeReady": "critical", "SubspaceNodeDown": "warning"})


@pytest.mark.parametrize("series, expected_severities", [
    ({'subspace_node_info{version="0.4.0"}': "1x60", 'subspace_node_info{version="0.5.0"}': "1x60"},
     {"SubspaceVersionsDiffer": "warning"}),
    ({"subspace_disk_free_bytes": "900-1x60", "subspace_disk_capacity_bytes": "1000x60"},
     {"SubspaceDiskFilling": "warning"}),
    ({"subspace_disk_free_bytes": "40x60", "subspace_disk_capacity_bytes": "1000x60"},
     {"SubspaceDiskFilling": "warning", "SubspaceDiskAlmostFull": "critical"}),
    ({"subspace_certificate_expiry_timestamp_seconds": "1000000x60"},
     {"SubspaceCertificateExpiring": "warning"}),
    ({"subspace_certificate_expiry_timestamp_seconds": "2000000x60"}, {}),
    ({"subspace_log_dropped_lines_total": "0+1x60"}, {"SubspaceLogLinesDropped": "warning"})])
def test_alerts_of_a_host(tmp_path, series, expected_severities):
    expect_alerts(tmp_path, HEALTHY_SERIES | series, expected_severities)
