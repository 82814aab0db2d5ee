"""Settings of a running cluster, through the CLI, the HTTP API and the SDK."""

import asyncio
import copy
import itertools
import subprocess
from pathlib import Path

import pytest

from admin_api import AdminApi
from local_cluster import PROGRAM, Endpoint, make_vessel
from release_data import NEW_CLUSTER_ARGUMENTS, SingleNode
from subspace import Listener, RequestError, messages as v1


class SettingsListener(Listener):
    def __init__(self) -> None:
        self.warp_rates: list[int] = []

    def on_settings_change(self, settings: v1.Settings) -> None:
        self.warp_rates.append(settings.max_warp_rate)


async def test_every_interface_changes_the_settings_of_a_connected_player(admin: AdminApi) -> None:
    endpoint = Endpoint(admin.cluster, "tcp")
    listener = SettingsListener()
    async with endpoint.make_player(listener=listener) as player:
        admin.run_command("settings", "set", "max_warp_rate=30", "good_allowances.7=0")
        admin.call_operator("change_settings", settings={"max_warp_rate": 20})
        async with endpoint.make_operator() as operator:
            await operator.send(v1.ChangeSettings(settings=v1.Settings(max_warp_rate=10)))
        await player.wait_until(lambda: player.welcome.settings.max_warp_rate == 10)
        assert listener.warp_rates[-1] == 10
        with pytest.raises(RequestError, match="max_warp_rate 10"):
            await player.warp(11)

        vessel = make_vessel(cargo=[v1.Goods(good_id=7, quantity=1)])
        with pytest.raises(RequestError, match="good_allowances.7"):
            await player.launch(vessel)
        rows = [line.split() for line in admin.run_command("settings", "show").splitlines()]
        assert ["max_warp_rate", "10"] in rows
        admin.run_command("settings", "reset", "good_allowances")
        await player.launch(vessel)


@pytest.mark.parametrize("assignment", ["shard_count=9", "max_warp=5", "max_view_size=0"])
def test_impossible_change_names_its_setting(admin: AdminApi, assignment: str) -> None:
    assert assignment.split("=")[0] in admin.run_command("settings", "set", assignment, exit_code=1)


async def test_restore_keeps_a_changed_setting_unless_it_overrides_it(tmp_path: Path) -> None:
    original, restored = (SingleNode(PROGRAM, tmp_path / name) for name in ("original", "restored"))
    backup = tmp_path / "backup"
    with original.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=2"):
        async with original.make_client() as operator:
            await operator.send(v1.ChangeSettings(
                settings=v1.Settings(max_vessels_per_account=0, daily_goods_allowance=0)))
        subprocess.check_call(
            [PROGRAM, "backup", "create", "--cluster", original.directory, backup])
    with restored.run_cluster(
            *NEW_CLUSTER_ARGUMENTS, "--restore", backup, "--setting", "max_vessels_per_account=5"):
        async with restored.make_client(1) as player:
            await player.launch(make_vessel())
            with pytest.raises(RequestError, match="daily_goods_allowance 0"):
                await player.launch(make_vessel(cargo=[v1.Goods(good_id=1, quantity=1)]))


async def test_backup_has_the_settings_of_its_cut(tmp_path: Path) -> None:
    original, restored = (SingleNode(PROGRAM, tmp_path / name) for name in ("original", "restored"))
    backup = tmp_path / "backup"
    with original.run_cluster(
            *NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=2", "--setting", "max_warp_rate=100"):
        async with original.make_client() as operator:
            command = [PROGRAM, "backup", "create", "--cluster", original.directory, backup]
            with subprocess.Popen(command) as process:
                for number in itertools.count(1):
                    await operator.send(
                        v1.ChangeSettings(settings=v1.Settings(max_warp_rate=100 + number)))
                    await operator.send(
                        v1.CreateVessels(vessels=[v1.ImportedVessel(vessel=make_vessel())]))
                    await asyncio.sleep(0.01)
                    if process.poll() is not None:
                        break
    assert process.returncode == 0
    with restored.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--restore", backup):
        async with restored.make_client() as operator:
            result = await operator.call_operator(v1.GetUniverseStatus())
            vessel_count = result.universe_status.vessel_count
            assert operator.welcome.settings.max_warp_rate - 100 in (vessel_count, vessel_count + 1)


async def test_restore_with_a_longer_chat_retention_keeps_chat_expired(tmp_path: Path) -> None:
    original, restored = (SingleNode(PROGRAM, tmp_path / name) for name in ("original", "restored"))
    backup = tmp_path / "backup"
    channel = v1.Channel(name="general")
    with original.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=2",
                              "--setting", "chat_retention_ms=100"):
        async with original.make_client(1) as player:
            await player.send_chat(channel, "expired")
        subprocess.check_call(
            [PROGRAM, "backup", "create", "--cluster", original.directory, backup])
    with restored.run_cluster(
            *NEW_CLUSTER_ARGUMENTS, "--restore", backup, "--setting", "chat_retention_ms=-1"):
        async with restored.make_client(1) as player:
            await player.send_chat(channel, "kept")
            await asyncio.sleep(0.3)
            page = await player.read_chat(channel)
            assert page.expired_sequence == 1
            assert [message.text for message in page.messages] == ["kept"]


async def test_concurrent_changes_of_different_allowances_all_last(admin: AdminApi) -> None:
    await asyncio.gather(*(
        asyncio.to_thread(admin.run_command, "settings", "set", f"good_allowances.{good_id}=5")
        for good_id in range(1, 9)))
    assert len(admin.call_operator("change_settings")["settings"]["good_allowances"]) == 8
    admin.run_command("settings", "reset", "good_allowances")


def test_assignment_to_one_good_keeps_the_others(admin: AdminApi, tmp_path: Path) -> None:
    def get_allowances() -> dict[int, str]:
        allowances = admin.call_operator("change_settings")["settings"].get("good_allowances", [])
        return {entry["good_id"]: entry["daily_allowance"] for entry in allowances}

    admin.run_command("settings", "set", "good_allowances.1=10", "good_allowances.7=70")
    admin.run_command("settings", "set", "good_allowances.7=0")
    assert get_allowances() == {1: "10", 7: "0"}
    (tmp_path / "goods.toml").write_text("[good_allowances]\n2 = 20\n")
    admin.run_command("settings", "set", "--file", tmp_path / "goods.toml")
    assert get_allowances() == {2: "20"}
    admin.run_command("settings", "reset", "good_allowances")


def test_empty_table_in_a_file_removes_the_allowances(admin: AdminApi, tmp_path: Path) -> None:
    path = tmp_path / "goods.toml"
    path.write_text("max_blocked_players = 9\n[good_allowances]\n")
    for assignments, expected_ids in (([], []), (["good_allowances.2=20"], [2])):
        admin.run_command("settings", "set", "good_allowances.1=10")
        admin.run_command("settings", "set", "--file", path, *assignments)
        settings = admin.call_operator("change_settings")["settings"]
        assert [entry["good_id"] for entry in settings["good_allowances"]] == expected_ids
        assert settings["max_blocked_players"] == 9
    admin.run_command("settings", "reset", "good_allowances")


async def test_empty_table_applies_to_a_restore_and_fails_a_restart(tmp_path: Path) -> None:
    original, restored = (SingleNode(PROGRAM, tmp_path / name) for name in ("original", "restored"))
    backup, path = tmp_path / "backup", tmp_path / "goods.toml"
    path.write_text("[good_allowances]\n")
    with original.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "good_allowances.1=10"):
        subprocess.check_call(
            [PROGRAM, "backup", "create", "--cluster", original.directory, backup])
    with restored.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--restore", backup, "--settings", path):
        async with restored.make_client(1) as player:
            assert not player.welcome.settings.good_allowances
    restart = subprocess.run(
        [PROGRAM, "cluster", "up", "--cluster", original.directory, "--settings", path],
        capture_output=True, text=True, timeout=120)
    assert restart.returncode == 1 and "setting good_allowances is empty" in restart.stderr


@pytest.mark.parametrize("name, entries", [
    ("suspended_offers", [{"station_id": "0", "offer_id": number} for number in (1, 2)]),
    ("good_allowances", [{"good_id": number, "daily_allowance": "5"} for number in (1, 2)]),
    ("launch_sites", [{"body_id": 4, "radius_m": number} for number in (1, 2)])])
def test_stale_copy_of_the_settings_undoes_no_change(
    admin: AdminApi, name: str, entries: list[dict[str, object]]
) -> None:
    for entry_count in 1, 2:
        stale = admin.call_operator("change_settings")["settings"]
        current = admin.call_operator(
            "change_settings", settings={name: entries[:entry_count]})["settings"]
        status, text = admin.send_request(
            "/v1/operator/change_settings", {"settings": stale | {"max_page_size": 999}})
        assert status == 409 and f"settings_version {stale['settings_version']} differs" in text
        assert admin.call_operator("change_settings")["settings"] == current
    changed = admin.call_operator(
        "change_settings", settings=current | {"max_page_size": 999})["settings"]
    assert (len(changed[name]), changed["max_page_size"]) == (2, 999)
    admin.run_command("settings", "reset", name, "max_page_size")


async def test_stale_copy_from_an_sdk_is_refused_in_a_new_universe(tmp_path: Path) -> None:
    node = SingleNode(PROGRAM, tmp_path / "node")
    with node.run_cluster(*NEW_CLUSTER_ARGUMENTS, "--setting", "shard_count=2"):
        async with node.make_client() as operator:
            copies = [(await operator.call_operator(v1.ChangeSettings())).settings,
                      copy.deepcopy(operator.welcome.settings)]
            await operator.send(v1.ChangeSettings(settings=v1.Settings(max_warp_rate=10)))
            for settings in copies:
                with pytest.raises(RequestError, match="STALE.*settings_version 0 differs"):
                    await operator.send(v1.ChangeSettings(settings=settings))
            await operator.wait_until(lambda: operator.welcome.settings.max_warp_rate == 10)
            await operator.send(v1.ChangeSettings(settings=operator.welcome.settings))
