"""Takes a backup while bots dock and trade, restores it on a new cluster, and checks the copy."""

import argparse
import json
import subprocess
import sys
import time
import urllib.error
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Iterable, Iterator

from deployment import (Deployment, Json, add_deployment_arguments, deploy_nodes, time_step,
                        wait_until)

STATION_KIND = 2
PAIR_KINDS = {"WRITE_KIND_DOCK", "WRITE_KIND_UNDOCK", "WRITE_KIND_TRADE"}
# By vessel id and sequence, each vessel's in order.
Events = dict[tuple[str, str], Json]


def list_events(cluster: Deployment, vessel_id: str) -> list[Json]:
    events: list[Json] = []
    while True:
        request = {"vessel_id": vessel_id, "events_only": True, "limit": 1000,
                   "after_sequence": events[-1]["sequence"] if events else 0}
        try:
            page = cluster.fetch_json("/v1/operator/list_versions", request)
        except urllib.error.HTTPError as error:
            if error.code == 404:
                return []
            raise
        events += page["versions"]
        if not page["has_more_versions"]:
            return events


def list_station_ids(cluster: Deployment) -> Iterator[str]:
    for body in cluster.fetch_json("/v1/bodies")["bodies"]:
        request = {"body_id": body["body_id"], "time": 1 << 44}
        while request.get("after_vessel_id") != "0":
            page = cluster.fetch_json("/v1/map", request)
            yield from (vessel_id for vessel_id, kind in zip(page["vessel_ids"], page["kinds"])
                        if kind == STATION_KIND)
            request["after_vessel_id"] = page["next_after_vessel_id"]


def read_events(cluster: Deployment, vessel_ids: Iterable[str]) -> Events:
    """Returns the events of these vessels and, transitively, of their partners."""
    events: Events = {}
    visited_ids: set[str] = set()
    pending_ids = set(vessel_ids)
    with ThreadPoolExecutor(16) as pool:
        while pending_ids:
            for history in pool.map(lambda each: list_events(cluster, each), pending_ids):
                events |= {(event["vessel_id"], event["sequence"]): event for event in history}
            visited_ids |= pending_ids
            pending_ids = {event["partner_id"] for event in events.values()
                           if event["write_kind"] in PAIR_KINDS} - visited_ids
    return events


def check_pairs(events: Events) -> Iterator[str]:
    """Each two-vessel write has both versions, and leaves the sum of their cargo unchanged."""
    cargo_by_vessel: dict[str, Counter[int]] = {}
    cargo_before, cargo_after = {}, {}
    for key, event in events.items():
        cargo_before[key] = cargo_by_vessel.get(key[0], Counter())
        cargo_after[key] = cargo_by_vessel[key[0]] = Counter(
            {goods["good_id"]: int(goods["quantity"]) for goods in event["attributes"]["cargo"]})
    for key, event in events.items():
        if event["write_kind"] not in PAIR_KINDS:
            continue
        partner = (event["partner_id"], event["partner_sequence"])
        if partner not in events or events[partner]["write_kind"] != event["write_kind"]:
            yield f"{event['write_kind']} {key} lacks its other version {partner}"
        elif cargo_before[key] + cargo_before[partner] != cargo_after[key] + cargo_after[partner]:
            yield f"{event['write_kind']} {key} does not conserve goods"


def check_cut(original: Events, restored: Events, backup_time: int) -> Iterator[str]:
    for key, event in original.items():
        if int(event["cluster_time"]) <= backup_time and restored.get(key) != event:
            yield f"{event['write_kind']} {key} precedes the backup, but differs or is missing"


def back_up_under_load(cluster: Deployment, scale: float, seed: int) -> None:
    command = cluster.make_bench_command("storm", "--scale", scale, "--seed", seed)
    with subprocess.Popen(command) as bench:
        wait_until(lambda: cluster.fetch_json("/v1/history")["universe"]["online_count"] != "0")
        time.sleep(45)
        with time_step("backup"):
            print(cluster.run_command("backup", "create", cluster.directory / "backup"), end="")
        if bench.poll() is not None:
            sys.exit("the bots stopped before the backup was complete")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_arguments(parser)
    parser.add_argument("--scale", type=float, default=0.1)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    with deploy_nodes(arguments, Deployment) as source:
        source.run_command("cluster", "init")
        back_up_under_load(source, arguments.scale, arguments.seed)
        original = read_events(source, list_station_ids(source))
        source.kill_nodes(source.list_running_nodes())
        manifest = json.loads((source.directory / "backup/backup.json").read_text())
        with deploy_nodes(arguments, Deployment) as copy:
            with time_step("restore"):
                copy.run_command("backup", "restore", source.directory / "backup")
            wait_until(lambda: copy.fetch_json("/v1/history")["universe"]["intent_count"] == "0")
            restored = read_events(copy, (vessel_id for vessel_id, _ in original))
    violations = [*check_pairs(restored),
                  *check_cut(original, restored, int(manifest["cluster_time"]))]
    for kind in sorted(PAIR_KINDS):
        counts = [sum(event["write_kind"] == kind for event in events.values()) // 2
                  for events in (restored, original)]
        print(f"{kind}: {counts[0]} restored, of {counts[1]} in the whole run")
        if not 0 < counts[0] < counts[1]:
            violations.append(f"the run has no {kind} on one side of the backup")
    print(*violations[:20], f"{len(violations)} violations in {len(restored)} events", sep="\n")
    sys.exit(bool(violations))


if __name__ == "__main__":
    main()
