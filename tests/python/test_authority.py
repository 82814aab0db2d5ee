"""The tutorial's rules on real nodes, through the command line, HTTP and the Python SDK."""

import subprocess
import sys

import pytest

from admin_api import make_imported_vessel
from paths import REPOSITORY
from subspace import Client, Location, RequestError, messages as v1

MOON = 5


@pytest.fixture(scope="module", autouse=True)
def apply_rules(admin):
    admin.run_command("settings", "set", "--file", REPOSITORY / "examples/rules.toml")


def test_tutorial_runs_in_order_under_the_rules(admin):
    cluster = admin.cluster
    arguments = [cluster.manifest["nodes"][0]["client_address"], cluster.sign_player_token(),
                 cluster.sign_player_token()]

    def run_example(name, *other_arguments):
        return subprocess.check_output(
            [sys.executable, REPOSITORY / "examples/python" / name, *arguments, *other_arguments],
            text=True, timeout=120, env={"PYTHONPATH": REPOSITORY / "clients/python"})
    assert run_example("first_flight.py") == "Bought 10 fuel\n"
    assert run_example("moon_flight.py") == "The probe orbits the Moon\n"
    assert run_example("station.py", admin.token) == "Bought 10 fuel at the Lab of Hub\n"
    assert run_example("traffic_control.py") == (
        "UNREACHABLE\n['Scout', 'Tanker']\nTanker passes in 30 min, with cargo []\n")


async def test_only_a_service_launches_away_from_the_sites(admin):
    address = admin.cluster.manifest["nodes"][0]["client_address"]
    token = admin.cluster.sign_player_token(9000)
    vessel = v1.NewVessel(state=Location(MOON, (2e6, 0, 0), (0, 1566, 0)).to_state())
    async with Client(address, token) as player:
        with pytest.raises(RequestError, match="none of the launch_sites is in orbit of Moon"):
            await player.launch(vessel)
    admin.run_command("account", "service", 9000)
    async with Client(address, token) as service:
        assert service.welcome.is_service
        await service.launch(vessel)


def test_invalid_site_is_refused(admin, tmp_path):
    path = tmp_path / "sites.toml"
    path.write_text("[[launch_sites]]\nbody_id = 4\nradius = 5\n")
    assert "radius" in admin.run_command("settings", "set", "--file", path, exit_code=1)
    assert len(admin.call_operator("change_settings")["settings"]["launch_sites"]) == 2


def test_empty_list_of_sites_is_not_ignored(admin):
    sites = admin.call_operator("change_settings")["settings"]["launch_sites"]
    assert len(sites) == 2
    admin.run_command("settings", "set", "launch_sites=[]")
    assert admin.call_operator("change_settings")["settings"]["launch_sites"] == []
    admin.call_operator("change_settings", settings={"launch_sites": sites})


@pytest.mark.parametrize("key", ["launch_sites", "launchSites"])
def test_empty_list_over_http_empties_the_setting(admin, key):
    allowances = [{"good_id": 77, "daily_allowance": "5"}]
    settings = admin.call_operator(
        "change_settings", settings={"good_allowances": allowances})["settings"]
    sites = settings["launch_sites"]
    assert len(sites) == 2
    settings = admin.call_operator("change_settings", settings={key: [], "good_allowances": []},
                                   keeps_other_allowances=True)["settings"]
    assert (settings["launch_sites"], settings["good_allowances"]) == ([], allowances)
    settings = admin.call_operator(
        "change_settings", settings={key: sites, "good_allowances": []})["settings"]
    assert (settings["launch_sites"], settings["good_allowances"]) == (sites, [])


def test_operator_searches_over_http(admin):
    vessels = [make_imported_vessel(z_mm=6_400_000_000 + index * 5000, kind=kind,
                                    access={"is_unlisted": True})
               for index, kind in enumerate(["VESSEL_KIND_SHIP", "VESSEL_KIND_DEBRIS"])]
    for vessel in vessels:
        vessel["stamp"] = 10**12
    ship, debris = admin.call_operator("create_vessels", vessels=vessels)["vessel_ids"]
    search = {"vessel_id": ship, "duration_ms": 1000, "max_distance_m": 100}
    result = admin.call_operator("find_approaches", search=search, time=10**12)
    assert [each["distance_m"] for each in result["approaches"]["approaches"]] == [5]
    listing = {"body_id": 4, "inclination_deg": {"min": 179.5}}
    page = admin.call_operator("list_vessels", listing=listing, time=10**12)["vessels"]
    assert not page.get("vessels")
    listing = {"body_id": 4, "kinds": ["VESSEL_KIND_DEBRIS"]}
    page = admin.call_operator("list_vessels", listing=listing, time=10**12)["vessels"]
    assert [record["version"]["vessel_id"] for record in page["vessels"]] == [debris]
