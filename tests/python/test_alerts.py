"""packaging/alerts.yml under Prometheus's own rule tester."""

import json
import re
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


def read_benchmark_limits_ms():
    """By the name of the metric that stands for each wait. Gateways cannot time `definition`."""
    text = (REPOSITORY / "tools/bench/statistics.h").read_text()
    names, limits = (re.findall(r"\w+", re.search(table + r"{(.*?)}", text, re.DOTALL)[1])
                     for table in ("kWaitNames", "kP99LimitsMs"))
    return {"chat_delivery" if name == "chat" else name: int(limit)
            for name, limit in zip(names, limits) if int(limit) and name != "definition"}


@pytest.mark.parametrize("wait, limit_ms", read_benchmark_limits_ms().items())
def test_wait_alert_has_the_verdict_of_the_benchmark(tmp_path, wait, limit_ms):
    alert = {"SubspaceWaitTooLong": "warning"}
    for late_share, expected_severities in ((0.005, {}), (0.02, alert)):
        counts = {limit_ms / 1000: 1000 * (1 - late_share), limit_ms / 500: 1000, "+Inf": 1000}
        series = {f'subspace_wait_seconds_bucket{{wait="{wait}",le="{bound}"}}': f"0+{count}x60"
                  for bound, count in counts.items()}
        expect_alerts(tmp_path, HEALTHY_SERIES | series, expected_severities)


def test_dashboard_has_the_limits_of_the_benchmark():
    text = (REPOSITORY / "web/waits_panel.js").read_text()
    entries = re.findall(r"(\w+): (\d+)", re.search(r"LIMITS_MS = {(.*?)}", text, re.DOTALL)[1])
    assert {name: int(limit) for name, limit in entries} == read_benchmark_limits_ms()
