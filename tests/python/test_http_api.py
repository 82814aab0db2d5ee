"""The operator HTTP API and the metrics of real nodes."""

import json
import re
import time

import jsonschema
import pytest
from prometheus_client.parser import text_string_to_metric_families

from admin_api import DAY_MS, EARTH_ID, AdminApi, make_imported_vessel, wait_until
from local_cluster import Endpoint, make_vessel, run_cluster
from paths import REPOSITORY
from subspace import RequestError, messages as v1

HEAP_PROFILE_METRIC = "subspace_heap_owner_bytes"


def scrape_families(cluster):
    api = AdminApi(cluster)
    for node in cluster.manifest["nodes"]:
        api.url = node["admin_url"]
        yield from text_string_to_metric_families(api.send_request("/metrics")[1])


def sum_samples(cluster, name, **labels):
    return sum(sample.value for family in scrape_families(cluster) for sample in family.samples
               if sample.name == name and labels.items() <= sample.labels.items())


def test_only_probes_are_served_without_an_operator_token(admin):
    paths = admin.fetch_json("/openapi.json", token="")["paths"]
    kinds = v1.OperatorRequest.DESCRIPTOR.fields_by_name
    assert {"/metrics", "/v1/cluster/drain", *(f"/v1/operator/{k}" for k in kinds)} <= paths.keys()
    player_token = admin.cluster.sign_player_token()
    for path in paths.keys() - {"/healthz", "/readyz"}:
        body = {} if "post" in paths[path] else None
        statuses = [admin.send_request(path, body, token)[0] for token in ("", "x", player_token)]
        assert statuses == [401, 401, 403], path


async def test_monitor_token_reads_only_metrics_and_cluster_status(admin):
    issued_token = admin.run_command("token", "--monitor").strip()
    methods_by_path = admin.fetch_json("/openapi.json")["paths"]
    methods_by_path |= {f"/v1/backup/{name}": ["post"] for name in ("start", "read", "restore")}
    for token in (issued_token, admin.cluster.sign_token("--monitor")):
        for path, methods in methods_by_path.items():
            is_allowed = path in ("/healthz", "/readyz", "/metrics", "/v1/cluster/status")
            status, _ = admin.send_request(path, {} if "post" in methods else None, token)
            assert status == (200 if is_allowed else 403), path
    with pytest.raises(RequestError, match="monitor token"):
        async with Endpoint(admin.cluster, "tcp").make_client(issued_token):
            pass


def test_responses_match_the_openapi_schemas(admin):
    document = admin.fetch_json("/openapi.json")
    bodies = {"/v1/operator/create_vessels": {"vessels": [make_imported_vessel()]},
              "/v1/operator/list_vessels": {"listing": {"body_id": EARTH_ID}},
              "/v1/map": {"body_id": EARTH_ID}, "/v1/bodies": None, "/v1/history": None,
              "/v1/cluster/status": None, "/v1/cluster/topology": None}
    for path, body in bodies.items():
        [operation] = document["paths"][path].values()
        schema = operation["responses"]["200"]["content"]["application/json"]["schema"]
        jsonschema.validate(admin.fetch_json(path, body),
                            {**schema, "components": document["components"]})
    assert "10,000" in document["components"]["schemas"]["subspace.v1.CreateVessels"]["description"]


@pytest.mark.parametrize("path, body, expected_status, expected_text", [
    ("/v1/operator/get_account", b"{", 400, "invalid JSON"),
    ("/v1/operator/get_account", b"\xff\xfe", 400, "invalid JSON"),
    ("/v1/operator/get_account", {"playerid": 1}, 400, "playerid"),
    ("/v1/operator/get_account", {"player_id": -1}, 400, "player_id"),
    ("/v1/operator/get_account", {"player_id": 987654}, 404, "987654"),
    ("/v1/operator/get_account", None, 405, "POST"),
    ("/v1/operator/get_account", b'\xef\xbb\xbf{"player_id": 987654}', 404, "987654"),
    ("/v1/operator/get_account", b'{"player_id": 9007199254740993.0}', 400, "not an integer"),
    ("/v1/operator/get_account", b'{"player_id": 1, "player_id": 2}', 400, "occurs twice"),
    ("/v1/operator/get_account", dict.fromkeys(range(101)), 400, "over 100 keys"),
    ("/v1/operator/set_event", {"name": "race", "is_ceiling": True}, 400, "time or subspace_id"),
    ("/v1/operator/create_accounts",
     {"accounts": [{"player_id": 1 + index, "time": 0} for index in range(10_001)]}, 413, "10000"),
    ("/v1/map", {"body_id": 999}, 400, "999"),
    ("/v1/tokens", {"player_id": 1, "is_operator": True}, 400, "exactly one"),
])
def test_bad_request_names_its_cause(admin, path, body, expected_status, expected_text):
    status, text = admin.send_request(path, body)
    assert status == expected_status
    assert expected_text in json.loads(text)["message"]


def test_idempotency_key_has_one_effect_on_any_node(admin):
    def create_vessel(api, key, name):
        body = {"vessels": [make_imported_vessel(name=name)]}
        headers = {"Idempotency-Key": key}
        return api.fetch_json("/v1/operator/create_vessels", body, headers=headers)["vessel_ids"][0]

    other_node = AdminApi(admin.cluster)
    other_node.url = admin.cluster.manifest["nodes"][1]["admin_url"]
    first_id = create_vessel(admin, "a", "Probe")
    assert create_vessel(other_node, "a", "Probe") == first_id
    assert create_vessel(admin, "b", "Probe") != first_id
    assert create_vessel(admin, "a", "Other") != first_id
    assert create_vessel(admin, "", "Probe") != create_vessel(admin, "", "Probe")


def test_map_holds_a_vessel_from_its_stamp(admin):
    vessel = make_imported_vessel(stamp=DAY_MS, body_id=3, kind="VESSEL_KIND_STATION")
    vessel_ids = admin.call_operator("create_vessels", vessels=[vessel])["vessel_ids"]
    assert admin.fetch_json("/v1/map", {"body_id": 3, "time": DAY_MS - 1})["vessel_ids"] == []
    assert admin.fetch_json("/v1/map", {"body_id": 3, "time": DAY_MS}) == {
        "vessel_ids": vessel_ids, "kinds": [v1.VESSEL_KIND_STATION], "positions_km": [0, 0, 6400],
        "next_after_vessel_id": "0"}


async def test_metrics_count_waits_and_refusals(admin):
    async with Endpoint(admin.cluster, "tcp").make_player() as player:
        vessel = make_vessel()
        vessel_id = await player.launch(vessel)
        for _ in range(7):
            await player.update(vessel_id, vessel.state)
        with pytest.raises(RequestError):
            await player.get_vessel(vessel_id + 1000)
        # A gateway loop publishes its counters every 100 ms.
        wait_until(lambda: sum_samples(admin.cluster, "subspace_refusals_total", code="NOT_FOUND"))
        assert sum_samples(admin.cluster, "subspace_players") == 1
    assert sum_samples(admin.cluster, "subspace_wait_seconds_count", wait="update_ack") == 7
    assert sum_samples(admin.cluster, "subspace_refusals_total", code="NOT_FOUND") == 1
    assert sum_samples(admin.cluster, "subspace_loop_busy_seconds_total") > 0


@pytest.mark.parametrize("path, profile_names", [
    ("packaging/alerts.yml", set()), ("docs/monitoring.md", {HEAP_PROFILE_METRIC})])
def test_referenced_metrics_exist(admin, path, profile_names):
    families = list(scrape_families(admin.cluster))
    names = {item.name for family in families for item in (family, *family.samples)}
    referenced_names = set(re.findall(r"\bsubspace_\w+", (REPOSITORY / path).read_text()))
    assert referenced_names and referenced_names <= names | profile_names


def test_heap_profiling_adds_bytes_by_owner(monkeypatch):
    monkeypatch.setenv("MALLOC_CONF", "prof:true")
    with run_cluster(has_tls=False) as cluster:
        deadline = time.monotonic() + 60
        while sum_samples(cluster, HEAP_PROFILE_METRIC) == 0:
            assert time.monotonic() < deadline, f"no {HEAP_PROFILE_METRIC} after 60 s"
            time.sleep(0.1)
