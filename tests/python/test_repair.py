"""Repair, moderation and the event stream, through the CLI, the HTTP API and the SDK."""

import asyncio
import contextlib
import json
import os
import re
import signal
import sqlite3
import subprocess
import sys
import time

import pytest

from admin_api import DAY_MS, AdminApi, make_imported_vessel, wait_until
from local_cluster import PROGRAM, Endpoint, make_vessel, run_cluster
from paths import REPOSITORY
from subspace import RequestError, messages as v1

ANNOUNCEMENTS = v1.Channel(announcements=True)
OMM_CSV = """\
OBJECT_NAME,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,\
NORAD_CAT_ID
""" + "".join(f"PROBE {index},5,.001,45,10,20,{index},{400_000 + index}\n" for index in range(40))


def make_goods(quantity, good_id=1):
    return [v1.Goods(good_id=good_id, quantity=quantity)]


async def expect_refusal(code, call):
    with pytest.raises(RequestError) as failure:
        await call
    assert failure.value.code == code
    return failure.value.error.message


def read_logs(admin):
    return "".join(path.read_text() for path in admin.cluster.directory.glob("node*/node.log"))


def import_vessels(admin, count, **fields):
    vessels = [make_imported_vessel(**fields)] * count
    return admin.call_operator("create_vessels", vessels=vessels)["vessel_ids"]


def test_catalog_that_was_imported_twice_is_deduplicated(admin, tmp_path):
    (tmp_path / "gp.csv").write_text(OMM_CSV)
    first_ids, second_ids = (
        admin.run_json_command("import", "catalog", tmp_path / "gp.csv", "--body", "Mars")
        ["vessel_ids"] for _ in range(2))
    listing = ("vessel", "list", "--body", "Mars", "--ids")
    duplicate_ids = admin.run_command(*listing, "--duplicates").split()
    assert sorted(duplicate_ids) == sorted(second_ids)
    assert admin.run_command("vessel", "remove", *duplicate_ids) == "removed 40 vessels\n"
    assert sorted(admin.run_command(*listing).split()) == sorted(first_ids)

    error = admin.run_command("vessel", "remove", second_ids[0], first_ids[0], exit_code=1)
    assert second_ids[0] in error and "1 of 2 removals failed" in error


async def test_rename_applies_from_its_stamp_on(admin):
    endpoint = Endpoint(admin.cluster, "tcp")
    async with endpoint.make_player() as owner, endpoint.make_player() as earlier_player:
        vessel_id = await owner.launch(make_vessel(name="Old", cargo=make_goods(10)))
        launch_time = owner.time
        await owner.warp_to(owner.time + DAY_MS // 10)
        await owner.rename(vessel_id, "Rude")
        await owner.discard_cargo(vessel_id, make_goods(3))
        assert (await owner.get_vessel(vessel_id)).version.attributes.name == "Rude"

        admin.run_command("vessel", "rename", vessel_id, "Polite")
        admin.run_command("vessel", "take", vessel_id, "--good", 1, "--quantity", 2)
        attributes = (await owner.get_vessel(vessel_id)).version.attributes
        assert (attributes.name, list(attributes.cargo)) == ("Polite", make_goods(5))
        assert re.search(r"flying .* 1=5 +Polite", admin.run_command("vessel", "show", vessel_id))
        await earlier_player.wait_until(lambda: earlier_player.time >= launch_time)
        assert (await earlier_player.get_vessel(vessel_id)).version.attributes.name == "Old"


async def test_docked_vessels_are_undocked_and_then_removed(admin):
    async with Endpoint(admin.cluster, "tcp").make_player() as owner:
        vessel, stamp = make_vessel(port_count=2), owner.clock.get_stamp()
        host_id, *visitor_ids = [await owner.launch(vessel, stamp) for _ in range(3)]
        for visitor_id in visitor_ids:
            await owner.dock(visitor_id, host_id)
        await owner.set_focus(v1.Focus(vessel_id=visitor_ids[0]))

        assert "docked" in admin.run_command("vessel", "remove", host_id, exit_code=1)
        assert admin.run_command("vessel", "undock", host_id) == "undocked 2 visitors\n"
        admin.run_command("vessel", "remove", host_id)
        await owner.wait_until(lambda: owner.view.vessels.keys() == set(visitor_ids))
        await expect_refusal(v1.NOT_FOUND, owner.update(host_id, vessel.state))
        await owner.update(visitor_ids[0], vessel.state)


async def test_ban_and_mute_expire(admin):
    endpoint = Endpoint(admin.cluster, "tcp")
    admin.call_operator("create_accounts", accounts=[{"player_id": 7001, "time": DAY_MS}])
    admin.run_command("account", "ban", 7001, "--for", "1h")
    admin.run_command("account", "mute", 7001, "--for", "2h")
    assert re.search(r"for (1h|59m)\S* +for (2h|1h59m)", admin.run_command("account", "show", 7001))
    assert "for another" in await expect_refusal(
        v1.PERMISSION_DENIED, endpoint.make_player(7001).log_in())

    admin.run_command("account", "ban", 7001, "--for", "200ms")
    wait_until(
        lambda: not admin.call_operator("get_account", player_id=7001)["account"]["is_banned"])
    async with endpoint.make_player(7001) as player:
        await expect_refusal(v1.PERMISSION_DENIED, player.send_chat(v1.Channel(name="a"), "b"))
    body = {"player_id": 7001, "ban_duration_ms": 5}
    assert admin.send_request("/v1/operator/change_account", body)[0] == 400


async def test_only_the_operator_announces(admin):
    async with Endpoint(admin.cluster, "tcp").make_player() as player:
        inbox = v1.Channel(player_id=player.player_id)
        for channel, options in ((ANNOUNCEMENTS, []), (inbox, ["--player", player.player_id])):
            await player.join_channel(channel)
            admin.run_command("announce", "Restart at noon", *options)
            message = await player.receive_chat()
            assert (message.channel, message.sender_id) == (channel, 0)
            assert message.text == "Restart at noon"
        await expect_refusal(v1.PERMISSION_DENIED, player.send_chat(ANNOUNCEMENTS, "Free fuel"))


async def test_moderator_only_moderates_and_is_logged(admin):
    [vessel_id] = import_vessels(admin, 1, name="Rude")
    admin.call_operator("create_accounts", accounts=[{"player_id": 7002, "time": DAY_MS}])
    token = admin.run_command("token", "--moderator", "--subject", "ada\nforged").strip()
    admin.run_command("token", "--player", 9)
    admin.run_command("account", "mute", 7002, "--token", token)
    async with Endpoint(admin.cluster, "tcp").make_client(token) as moderator:
        await moderator.send(v1.RenameVessel(vessel_id=int(vessel_id), name="Polite"))
        for request in (v1.RemoveVessel(vessel_id=int(vessel_id)), v1.ReadEvents(),
                        v1.ChangeAccount(player_id=7002, kick=True, add_group_ids=[1]),
                        v1.ChangeAccount(player_id=7002, advance_to_time=0)):
            await expect_refusal(v1.PERMISSION_DENIED, moderator.send(request))

    paths = admin.fetch_json("/openapi.json")["paths"]
    allowed = {path.split("/")[-1] for path, methods in paths.items()
               if admin.send_request(path, {} if "post" in methods else None, token)[0] != 403}
    assert allowed == {
        "healthz", "readyz", "node", "bodies", "get_account", "change_account", "read_chat",
        "redact_chat", "configure_channel", "announce", "get_vessel", "list_vessels",
        "list_versions", "rename_vessel"}
    for line in (r'change_account .* is_muted: true }: done; by moderator "ada\\nforged"',
                 r'rename_vessel .*: done; by moderator "ada\\nforged"',
                 r'remove_vessel .*: PERMISSION_DENIED; by moderator "ada\\nforged"',
                 r'/v1/tokens { player_id: 9 .*: done; by operator ".+"'):
        wait_until(lambda: re.search(f"operator: {line}$", read_logs(admin), re.MULTILINE))


async def test_event_stream_resumes_from_a_cursor_file(admin, tmp_path):
    def read_new_events():
        lines = admin.run_command("events", "--latest", "--json", "--cursor-file", tmp_path / "c")
        return [json.loads(line) for line in lines.splitlines()]

    assert read_new_events() == []
    start_time_ms = time.time() * 1000
    async with Endpoint(admin.cluster, "tcp").make_player() as player:
        offer = v1.Offer(offer_id=1, gives=make_goods(4))
        vessel, stamp = make_vessel(cargo=make_goods(10), offers=[offer]), player.clock.get_stamp()
        seller_id, buyer_id = [await player.launch(vessel, stamp) for _ in range(2)]
        await player.trade(buyer_id, seller_id, offer)
        await player.update(seller_id, vessel.state)
        await player.remove(seller_id)

    changes = {seller_id: [], buyer_id: []}
    for event in read_new_events():
        version, [change] = event["version"], event["cargo_changes"]
        changes[int(version["vessel_id"])].append(int(change["quantity_change"]))
        assert start_time_ms - 1000 <= int(version["real_time_ms"]) <= time.time() * 1000 + 1000
    assert changes == {seller_id: [10, -4, -6], buyer_id: [10, 4]}
    assert read_new_events() == []
    assert re.search(f"Z trade vessel={buyer_id} .* good1=\\+4", admin.run_command("events"))
    assert re.search(r"trade .* \d{4}-\d\d-\d\dT", admin.run_command("vessel", "events", buyer_id))
    assert admin.send_request("/v1/operator/read_events", {"cursor": "AAAA"})[0] == 400


@contextlib.contextmanager
def run_consumer(command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield
            assert process.poll() is None
        finally:
            process.kill()


def sum_ledger(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        with contextlib.suppress(sqlite3.OperationalError):
            return database.execute("SELECT sum(quantity_change) FROM ledger").fetchone()[0]


def test_consumers_outlive_their_node(tmp_path):
    output_path, ledger_path = tmp_path / "events", tmp_path / "ledger"
    with run_cluster(has_tls=False) as cluster, open(output_path, "w") as output:
        admin, (first_node, second_node, _) = AdminApi(cluster), cluster.manifest["nodes"]
        admin.url = second_node["admin_url"]
        follow = [PROGRAM, "admin", "events", "--follow", "--cluster", cluster.directory]
        example = [sys.executable, REPOSITORY / "examples/python/event_ledger.py",
                   first_node["client_address"], ledger_path]
        environment = {"SUBSPACE_TOKEN": admin.token, "PYTHONPATH": REPOSITORY / "clients/python"}
        vessel_ids = []

        def import_and_wait():
            vessel_ids.extend(import_vessels(admin, 12, cargo=[{"good_id": 1, "quantity": 5}]))
            wait_until(lambda: sum_ledger(ledger_path) == 5 * len(vessel_ids))
            wait_until(lambda: output_path.read_text().count("\n") >= len(vessel_ids))

        with run_consumer(follow, stdout=output), run_consumer(example, env=environment):
            import_and_wait()
            os.kill(first_node["pid"], signal.SIGKILL)
            import_and_wait()
    assert sorted(re.findall(r"vessel=(\d+)", output_path.read_text())) == sorted(vessel_ids)


async def test_good_without_an_allowance_comes_only_from_the_operator():
    with run_cluster(has_tls=False, arguments=["--setting", "good_allowances.7=0"]) as cluster:
        async with Endpoint(cluster, "tcp").make_player() as player:
            launch = player.launch(make_vessel(cargo=make_goods(1, good_id=7)))
            assert "good_allowances.7" in await expect_refusal(v1.LIMIT_EXCEEDED, launch)
            vessel_id = await player.launch(make_vessel(cargo=make_goods(1)))
            await asyncio.to_thread(AdminApi(cluster).run_command,
                                    "vessel", "grant", vessel_id, "--good", 7, "--quantity", 1)
            assert len((await player.get_vessel(vessel_id)).version.attributes.cargo) == 2
