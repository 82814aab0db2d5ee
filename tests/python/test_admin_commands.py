"""`subspace admin` against real nodes, with its effects observed by real clients."""

import asyncio
import json
import re
import subprocess

import pytest

from admin_api import DAY_MS, make_imported_vessel, wait_until
from local_cluster import PROGRAM, Endpoint, make_vessel
from paths import REPOSITORY
from subspace import RequestError, messages as v1


@pytest.fixture
def endpoint(admin):
    return Endpoint(admin.cluster, "tcp")


async def test_token_groups_mute_and_ban(admin, endpoint):
    token = admin.run_command("token", "--player", 500).strip()
    channel = v1.Channel(group_id=9)
    async with endpoint.make_client(token) as player:
        for command, is_allowed in [("group add 9", True), ("account mute", False),
                                    ("account mute --undo", True), ("group remove 9", False)]:
            admin.run_command(*command.split(), 500)
            if is_allowed:
                await player.send_chat(channel, "hello")
                continue
            with pytest.raises(RequestError, match="PERMISSION_DENIED"):
                await player.send_chat(channel, "hello")
        assert "online" in admin.run_command("account", "show", 500)
        admin.run_command("account", "kick", 500)
        assert "online" not in admin.run_command("account", "show", 500)
    admin.run_command("account", "ban", 500)
    with pytest.raises(RequestError, match="banned"):
        async with endpoint.make_client(token):
            pass
    admin.run_command("account", "ban", 500, "--undo")
    async with endpoint.make_client(token) as player:
        assert player.player_id == 500


async def test_goods_lead_limit_events_and_relaunch(admin, endpoint):
    async with endpoint.make_player() as player:
        vessel_id = await player.launch(make_vessel(name="Tug\x1b[2J\x9b"))
        admin.run_command("vessel", "grant", vessel_id, "--good", 3, "--quantity", 40)
        admin.run_command("vessel", "lead-limit", vessel_id, "2d12h5ms")
        await player.remove(vessel_id)

        rows = [row.split() for row in admin.run_command("vessel", "events", vessel_id).split("\n")]
        assert [row[1:3] for row in rows[1:5]] == [
            ["launch", str(player.player_id)], ["grant_goods", "operator"],
            ["set_access", "operator"], ["remove", str(player.player_id)]]
        assert rows[1][-1] == r"Tug\033[2J\u009b"

        [new_id] = admin.run_json_command("vessel", "relaunch", vessel_id, 3)["vessel_ids"]
        attributes = (await player.get_vessel(int(new_id))).version.attributes
        assert list(attributes.cargo) == [v1.Goods(good_id=3, quantity=40)]
        assert attributes.access.lead_limit_ms == 2.5 * DAY_MS + 5


async def test_chat_moderation_export_and_erase(admin, endpoint):
    channel = v1.Channel(name="lobby")
    async with endpoint.make_player(600) as player:
        await player.send_chat(channel, "first")
        admin.run_command("chat", "slow-mode", "--channel", "lobby", "1h")
        with pytest.raises(RequestError, match="RATE_LIMITED"):
            for _ in range(2):
                await player.send_chat(channel, "too fast")
        admin.run_command("chat", "slow-mode", "--channel", "lobby", "0")
        await player.send_chat(channel, "last")
    admin.run_command("chat", "redact", "--channel", "lobby", 1)
    output = admin.run_command("chat", "read", "--channel", "lobby")
    assert "first" not in output and '"last"' in output
    [export] = json.loads(admin.run_command("account", "export", 600))
    assert export["chat"]["messages"][-1]["text"] == "last"

    assert "--yes" in admin.run_command("account", "erase", 600, exit_code=1)
    admin.run_command("account", "erase", 600, "--yes")
    assert '"last"' not in admin.run_command("chat", "read", "--channel", "lobby")
    admin.run_command("account", "show", 600, exit_code=1)


def test_status_and_changelog_state_the_version_of_the_program(admin):
    version = subprocess.check_output([PROGRAM, "--version"], text=True).split()[1]
    assert (REPOSITORY / "CHANGELOG.md").read_text().split("\n## ")[1].startswith(version + "\n")
    status = subprocess.check_output(
        [PROGRAM, "cluster", "status", "--cluster", admin.cluster.directory], text=True)
    assert status.count(f" {version}\n") == 3


def test_event_is_listed_until_deleted(admin):
    admin.run_command("event", "set", "Regatta", "--time", "900d", "--ceiling")
    wait_until(lambda: "Regatta" in admin.run_command("event", "list"))
    [event] = admin.run_json_command("event", "list")["subspaces"]
    assert event["is_ceiling"] and int(event["time"]) // DAY_MS == 900
    admin.run_command("event", "delete", "Regatta")
    wait_until(lambda: "Regatta" not in admin.run_command("subspaces"))


@pytest.mark.parametrize("text", ["300", "1.5d", "-1d", "1h1d", "d", "3w", "99999999999999d"])
def test_bad_time_is_refused(admin, text):
    message = admin.run_command("event", "set", "Bad", f"--time={text}", exit_code=1)
    assert "--time" in message and text in message


def test_account_import_advance_and_history(admin, tmp_path):
    path = tmp_path / "accounts.jsonl"
    lines = [json.dumps({"player_id": 10_000 + index, "time": DAY_MS}) for index in range(4500)]
    path.write_bytes(("\r\n\r\n".join(lines)).encode("utf-8-sig"))
    assert "created 4500 accounts; 0 " in admin.run_command("import", "accounts", path)
    assert "created 0 accounts; 4500 " in admin.run_command("import", "accounts", path)

    def get_clock(player_id):
        return admin.run_json_command("account", "show", player_id)["account"]["clock"]

    assert get_clock(10_000)["subspace_id"] == get_clock(14_499)["subspace_id"]
    admin.run_command("account", "advance", "--player", 10_000, "--to", "9d")
    assert "advanced 0 " in admin.run_command("account", "advance", "--idle", "1d", "--to", "5d")
    admin.run_command("account", "advance", "--idle", "0", "--to", "5d")
    assert [int(get_clock(player)["time"]) // DAY_MS for player in (10_000, 10_001)] == [9, 5]
    output = admin.run_command("history")
    assert all(text in output for text in ("keyframes", "growth per hour", "cleanup floor", " 5d"))


@pytest.mark.parametrize("last_line, expected_text", [
    ("{", "JSON object"),
    ('{"owner": 1}', "owner"),
    ('{"owner_id": 1, "owner_id": 2}', "twice"),
    ('{"owner_id": 1, "ownerId": 2}', "twice"),
    ('{"owner_id": 1.2345678901234567e18}', "not an integer"),
    (json.dumps(make_imported_vessel(name="x" * 129)), "max_name_bytes"),
])
def test_bad_import_names_the_line_and_changes_nothing(admin, tmp_path, last_line, expected_text):
    path = tmp_path / "vessels.jsonl"
    path.write_text(f"{json.dumps(make_imported_vessel())}\n" * 2500 + last_line)
    vessel_count = admin.run_json_command("history")["universe"]["vessel_count"]
    message = admin.run_command("import", "vessels", path, exit_code=1)
    assert f"{path}:2501: " in message and expected_text in message
    assert admin.run_json_command("history")["universe"]["vessel_count"] == vessel_count


def test_subspace_before_the_floor_imports_no_account(admin, tmp_path):
    path = tmp_path / "accounts.jsonl"
    records = [{"player_id": 30_000 + index, "time": 9 * DAY_MS} for index in range(2500)]
    records.append({"player_id": 29_999, "subspace_id": -DAY_MS})
    path.write_text("\n".join(map(json.dumps, records)))
    assert f"{path}:2501: " in admin.run_command("import", "accounts", path, exit_code=1)
    admin.run_command("account", "show", 30_000, exit_code=1)


def test_vessel_import_returns_ids_in_file_order(admin, tmp_path):
    path = tmp_path / "vessels.jsonl"
    records = (make_imported_vessel(name=str(index)) for index in range(2500))
    path.write_text("\n".join(map(json.dumps, records)))
    vessel_ids = admin.run_json_command("import", "vessels", path)["vessel_ids"]
    [version] = admin.run_json_command("vessel", "events", vessel_ids[2345])["versions"]
    assert len(set(vessel_ids)) == 2500 and version["attributes"]["name"] == "2345"


def test_catalog_import(admin):
    path = REPOSITORY.parent / "shared/data/active-satellites.tle"
    if not path.exists():
        pytest.skip(f"{path} is absent")
    assert admin.run_command("import", "catalog", path) == "created 11741 vessels\n"


def test_program_starts_without_warnings():
    assert subprocess.run([PROGRAM, "--version"], capture_output=True, check=True).stderr == b""


async def test_history_counts_the_orbit_index(admin, endpoint):
    """Each jump closes a tube, and the index moves to a file once it has 4,096 of them."""
    async def close_tubes(player_id):
        token = admin.run_command("token", "--player", player_id).strip()
        async with endpoint.make_client(token) as player:
            vessels = [make_vessel(), make_vessel()]
            vessel_id = await player.launch(vessels[1])
            for index in range(150):
                await player.update(vessel_id, vessels[index % 2].state)

    def counts_index_files():
        reported_bytes = int(admin.run_json_command("history")["disk_bytes"].get("orbit_index", 0))
        return reported_bytes > 4096 * 30

    await asyncio.gather(*map(close_tubes, range(20_000, 20_060)))
    wait_until(counts_index_files)
    assert re.search(r"orbit_index +[1-9]", admin.run_command("history"))
