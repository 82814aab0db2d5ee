"""The dashboard in headless Chromium, served by real nodes."""

import asyncio
import os
import re
import shutil
import signal
import time

import pytest
from google.protobuf.json_format import MessageToDict
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from admin_api import DAY_MS, EARTH_ID, AdminApi, make_imported_vessel, wait_until
from deployed_hosts import deploy_hosts
from local_cluster import Endpoint, make_vessel, run_cluster
from local_store import run_local_store
from subspace import Location

MERCURY_ID, MOON_ID = 2, 5
HOSTILE_NAME = "<img src=x onerror=document.title=1></td><script>document.title=1</script>\u202e\"'"


class Page:
    def __init__(self, driver):
        self.driver = driver

    def open_dashboard(self, admin, state="", map_text=("#map output", "vessels")):
        self.open_url(f"{admin.url}/#token={admin.token}&{state}", map_text)

    def open_url(self, url, map_text=("#map output", "vessels")):
        self.driver.get("about:blank")
        self.driver.get_log("browser")
        self.driver.get(url)
        self.wait_for_text("#health", "healthy")
        self.wait_for_text(*map_text)

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def count_elements(self, selector):
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def get_text(self, selector):
        script = "return document.querySelector(arguments[0])?.textContent ?? ''"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector, pattern):
        try:
            wait_until(lambda: re.search(pattern, self.get_text(selector)), timeout_s=120)
        except AssertionError:
            pytest.fail(f"{selector} is {self.get_text(selector)!r}, expected {pattern!r}")

    def submit_text(self, selector, text):
        self.find_element(selector).clear()
        self.find_element(selector).send_keys(text + "\n")

    def click_link(self, selector, text):
        """In one step, because a refresh may replace the link."""
        wait_until(lambda: self.driver.execute_script("""
            const link = [...document.querySelectorAll(`${arguments[0]} a`)]
                .find((candidate) => candidate.textContent === arguments[1]);
            link?.click();
            return Boolean(link);
        """, selector, str(text)))

    def find_station_pixel(self):
        """Its offset from the centre. Stations are the map's only marks with more red than blue."""
        return self.driver.execute_async_script("""
            const canvas = document.querySelector("#map canvas");
            await new Promise(requestAnimationFrame);
            const { width, height } = canvas;
            const { data } = canvas.getContext("2d").getImageData(0, 0, width, height);
            const isStation = (red, index) => index % 4 === 0 && red > data[index + 2];
            const corners = [data.findIndex(isStation) / 4, data.findLastIndex(isStation) / 4];
            const x = (corners[0] % width + corners[1] % width - width) / 2;
            const [top, bottom] = corners.map((corner) => Math.floor(corner / width));
            const y = (top + bottom - height) / 2;
            arguments[0](corners[0] < 0 ? null : [Math.round(x), Math.round(y)]);
        """)

    def click_canvas(self, selector, x_offset=0, y_offset=0):
        """The offset is from the centre."""
        actions = webdriver.ActionChains(self.driver)
        actions.move_to_element_with_offset(self.find_element(selector), x_offset, y_offset)
        actions.click().perform()


@pytest.fixture(scope="module")
def page():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    # Each test cluster has a CA of its own.
    options.accept_insecure_certs = True
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking",
                 "disable-component-update", "disable-dev-shm-usage", "window-size=1600,1400",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "no-proxy-server"):
        options.add_argument(f"--{flag}")
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield Page(driver)


def test_sign_in_requires_an_operator_token(page, admin):
    page.driver.get(admin.url)
    page.submit_text("#token", admin.cluster.sign_player_token())
    page.wait_for_text("#sign-in .error", "not an operator's")
    assert not page.find_element("main").is_displayed()

    page.submit_text("#token", admin.token)
    page.wait_for_text("#cluster-summary", "3 nodes · 6 shards")
    page.find_element("#sign-out").click()
    wait_until(lambda: page.count_elements("#sign-in:not([hidden])"))
    assert page.count_elements("td") == 0


def test_all_panels_load_from_the_node_alone(page, admin):
    page.open_dashboard(admin)
    assert re.fullmatch(re.escape(admin.url) + r"/#time=\d+", page.driver.current_url)
    page.wait_for_text("#waits table", "update ack")
    page.wait_for_text("#storage", "keyframes")
    assert page.count_elements("#shards .good") == 7
    urls = page.driver.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert urls and all(url.startswith(admin.url) for url in urls)
    assert page.driver.get_log("browser") == []


def test_hostile_names_stay_text_from_timeline_to_vessel(page, admin):
    admin.call_operator("set_event", name=HOSTILE_NAME, time=40 * DAY_MS)
    for day in (20, 60):
        admin.call_operator("set_event", name=f"Day {day}", time=day * DAY_MS)
    vessel = make_imported_vessel(stamp=30 * DAY_MS, name=HOSTILE_NAME, kind="VESSEL_KIND_STATION")
    admin.call_operator("create_vessels", vessels=[vessel])
    page.open_dashboard(admin)
    page.wait_for_text("#subspace-count", "^0$")

    # The centre of the plot, which has a left margin of 44 pixels.
    page.click_canvas("#timeline canvas", 22)
    assert page.get_text("#timeline output bdi") == HOSTILE_NAME
    assert page.find_element("#map input").get_property("value").startswith("40d")
    page.wait_for_text("#map output", "^1 vessels$")
    # The north pole, in the initial projection.
    page.click_canvas("#map canvas", 0, -0.281 * page.find_element("#map canvas").size["height"])
    page.wait_for_text("#vessel table", "launch30doperator")
    assert page.get_text("#vessel strong") == HOSTILE_NAME
    assert page.count_elements("main img, main script") == 0
    assert page.driver.title == "subspace"
    assert page.driver.get_log("browser") == []

    wait_until(page.find_station_pixel)
    page.submit_text("#map input", "29d 23h")
    page.wait_for_text("#map output", "^0 vessels$")
    wait_until(lambda: not page.find_station_pixel())


def test_name_cannot_reverse_the_text_after_it(page, admin):
    admin.call_operator("create_accounts", accounts=[{"player_id": 502, "time": 50 * DAY_MS}])
    vessel_id = import_vessel(admin, 502, stamp=300 * DAY_MS, name="a\u2069\u202eb")
    page.open_dashboard(admin, f"vessel={vessel_id}")
    page.wait_for_text("#vessel output a", "502")
    digit_offsets = page.driver.execute_script("""
        const text = document.querySelector("#vessel output a").firstChild;
        return [0, 1, 2].map((index) => {
            const range = new Range();
            range.setStart(text, index);
            range.setEnd(text, index + 1);
            return range.getBoundingClientRect().x;
        });""")
    assert digit_offsets == sorted(digit_offsets)


@pytest.mark.parametrize("fragment", ["time=soon", "time=1&body=Vulcan"])
def test_bad_link_clears_the_previous_map(page, admin, fragment):
    page.open_dashboard(admin)
    page.driver.execute_script("location.hash = arguments[0]", fragment)
    page.wait_for_text("#map .error", "soon|Vulcan")
    assert page.get_text("#map output") == ""


def test_health_needs_a_measurement_and_a_recent_status(page, admin):
    """The page gets one status, and its next request hangs."""
    script = page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": """
        const fetchOriginal = fetch;
        let statusCount = 0;
        fetch = (path, options) => (path.endsWith("cluster/status") && ++statusCount > 1
            ? new Promise(() => {}) : fetchOriginal(path, options));
    """})
    try:
        page.driver.get("about:blank")
        page.driver.get(f"{admin.url}/#token={admin.token}")
        page.wait_for_text("#cluster-summary", "3 nodes")
        assert "healthy" not in page.get_text("#health")
        assert page.get_text("#waits header .note") == "Measuring"
        page.wait_for_text("#health", "stale")
    finally:
        page.driver.execute_cdp_cmd("Page.removeScriptToEvaluateOnNewDocument", script)


async def test_cleaned_up_history_is_not_shown_as_absent(page):
    config = ["storage.floor_delay_s=1", "storage.floor_interval_s=1",
              "replication.checkpoint_interval_s=1"]
    with run_cluster(False, [f"--set={value}" for value in config]) as cluster:
        admin = AdminApi(cluster)
        async with Endpoint(cluster, "tcp").make_player() as player:
            vessel_id = await player.launch(make_vessel())
            await player.warp_to(player.time + 60_000)
            await player.update(vessel_id, make_vessel().state)
            await player.warp_to(player.time + 60_000)
        await asyncio.to_thread(wait_until, lambda: not admin.call_operator(
            "list_versions", vessel_id=vessel_id, events_only=True)["versions"], 120)
        page.open_dashboard(admin, f"time=1&vessel={vessel_id}",
                            ("#map .error", "time 1 is before the cleanup floor"))
        page.wait_for_text("#vessel output", "owned by player.*history before the cleanup floor")
        page.find_element("#map input").send_keys("23")
        time.sleep(6)
        assert page.find_element("#map input").get_property("value") == "1ms23"

        page.open_dashboard(admin, "vessel=123456789")
        assert page.get_text("#map .error") == ""
        page.wait_for_text("#vessel .error", "removed before the cleanup floor")


def test_bad_input_is_explained(page, admin):
    page.open_dashboard(admin)
    page.submit_text("#map input", "300")
    page.wait_for_text("#map .error", '"300" must use the units')
    page.submit_text("#vessel input[name=vessel]", "123456789")
    page.wait_for_text("#vessel .error", "123456789")


def test_map_is_bounded(page, admin):
    [venus] = [body for body in admin.fetch_json("/v1/bodies")["bodies"] if body["name"] == "Venus"]
    for _ in range(27):
        vessel = make_imported_vessel(body_id=venus["body_id"])
        admin.call_operator("create_vessels", vessels=[vessel] * 2000)
    page.open_dashboard(admin)
    Select(page.find_element("#map select")).select_by_visible_text("Venus")
    page.wait_for_text("#map output", r"^50,\d+ vessels, a sample")


def import_vessel(admin, owner_id=0, state=None, **fields):
    vessel = dict(make_imported_vessel(**fields), owner_id=owner_id)
    if state:
        vessel["vessel"]["state"] = MessageToDict(state)
    return admin.call_operator("create_vessels", vessels=[vessel])["vessel_ids"][0]


def test_links_lead_from_a_player_and_survive_back_and_reload(page, admin):
    admin.call_operator("create_accounts", accounts=[{"player_id": 501, "time": 50 * DAY_MS}])
    vessel_id = import_vessel(admin, 501, body_id=MOON_ID, z_mm=1737 * 10**6, name=HOSTILE_NAME)
    page.open_dashboard(admin)
    page.click_link("#floor-holders", 501)
    page.wait_for_text("#player output", "Player 501 offline .* at 50d")
    page.click_link("#player", vessel_id)
    for _ in range(2):
        page.wait_for_text("#vessel output", "player 501At 50d.*: landed on Moon at latitude 90")
        page.wait_for_text("#map output", "^1 vessels$")
        assert page.find_element("#map select").get_property("value") == "Moon"
        assert page.count_elements("main img, main script") == 0
        page.driver.refresh()

    page.driver.back()
    page.wait_for_text("#vessel output", "Click a vessel")
    page.wait_for_text("#player table", vessel_id)
    wait_until(lambda: page.find_element("#map select").get_property("value") == "Earth")
    assert page.driver.get_log("browser") == []


def test_vessel_panel_says_what_became_of_the_vessel(page, admin):
    page.open_dashboard(admin, f"time={200 * DAY_MS}")
    for speed_m_s, pattern in ((100, "crashed"), (20_000, "escaped from Earth, .* above Sun"),
                               (7546.053, "flying 629 km above Earth at 7,546 m/s")):
        state = Location(EARTH_ID, (7e6, 0, 0), (0, speed_m_s, 0)).to_state()
        vessel_id = import_vessel(admin, state=state, stamp=100 * DAY_MS)
        page.submit_text("#vessel input[name=vessel]", vessel_id)
        page.wait_for_text("#vessel output", f"At 200d: {pattern}")
    admin.call_operator("remove_vessel", vessel_id=vessel_id)
    page.submit_text("#vessel input[name=vessel]", vessel_id)
    page.wait_for_text("#vessel output", "removed at 100d")


def test_map_pans_zooms_at_the_pointer_and_prefers_stations(page, admin):
    station_id = import_vessel(
        admin, body_id=MERCURY_ID, z_mm=2440 * 10**6, kind="VESSEL_KIND_STATION")
    for z_km in range(2340, 2540, 10):
        import_vessel(admin, body_id=MERCURY_ID, z_mm=z_km * 10**6, kind="VESSEL_KIND_DEBRIS")
    page.open_dashboard(admin, "body=Mercury&time=1")
    page.wait_for_text("#map output", "^21 vessels$")
    canvas, (x, y) = page.find_element("#map canvas"), page.find_station_pixel()
    page.click_canvas("#map canvas", x, y + 2)
    wait_until(lambda: f"vessel={station_id}" in page.driver.current_url)

    webdriver.ActionChains(page.driver).drag_and_drop_by_offset(canvas, 120, 60).perform()
    expected = pytest.approx([x + 120, y + 60], abs=5)
    assert page.find_station_pixel() == expected
    origin = ScrollOrigin.from_element(canvas, x + 120, y + 60)
    webdriver.ActionChains(page.driver).scroll_from_origin(origin, 0, -300).perform()
    wait_until(lambda: re.search(r"camera=.*_[1-9][\d.]*$", page.driver.current_url))
    page.driver.refresh()
    page.wait_for_text("#map output", "^21 vessels$")
    assert page.find_station_pixel() == expected


@pytest.mark.parametrize("width", [1024, 360])
def test_floor_holders_are_not_cut_off(page, admin, width):
    admin.call_operator("create_accounts", accounts=[{"player_id": 2**63, "time": 5 * DAY_MS}])
    page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False})
    try:
        page.open_dashboard(admin)
        page.wait_for_text("#floor-holders", str(2**63))
        assert page.driver.execute_script("""
            return [...document.querySelectorAll("html, #history, #history .scroll, #history td")]
                .filter((element) => element.scrollWidth > element.clientWidth)
                .map((element) => element.id || element.tagName)""") == []
    finally:
        page.driver.execute_cdp_cmd("Emulation.clearDeviceMetricsOverride", {})


async def test_timeline_shows_warps_and_separates_close_subspaces(page):
    with run_cluster(has_tls=False) as cluster:
        admin, endpoint = AdminApi(cluster), Endpoint(cluster, "tcp")
        for day in (20, 60):
            admin.call_operator("set_event", name=f"Day {day}", time=day * DAY_MS)
        admin.call_operator("create_accounts", accounts=[
            {"player_id": index, "time": 40 * DAY_MS + 1000 * index} for index in (1, 2, 3)])
        first, second, third = map(endpoint.make_player, (1, 2, 3))
        async with first, second, third:
            await third.warp(2)
            await asyncio.to_thread(page.open_dashboard, admin)
            await asyncio.to_thread(page.wait_for_text, "#warping-count", "^1 warping")
            await asyncio.to_thread(page.wait_for_text, "#subspace-count", "^2$")
            page.click_canvas("#timeline canvas", 22)
            assert re.match("2 subspaces from 40d.* 2 online", page.get_text("#timeline output"))
            plot_width = page.find_element("#timeline canvas").size["width"] - 44
            page.click_canvas("#timeline canvas", 22 + plot_width // 3)
            assert re.match(" 40d.* 1 online", page.get_text("#timeline output"))


async def test_wait_over_its_limit_is_not_healthy(page):
    arguments = ["--set", "client.redirect_players=false"]
    with run_cluster(has_tls=False, arguments=arguments) as cluster:
        page.open_dashboard(AdminApi(cluster))
        page.wait_for_text("#waits table", "update ack.*25 ms")
        endpoint = Endpoint(cluster, "tcp")
        paused_pids = [endpoint.nodes_by_url.popitem()[1]["pid"] for _ in range(2)]
        async with endpoint.make_player() as player:
            # A pause that the machine prolongs ends the connection instead of delaying a reply.
            while "waits over their limit" not in page.get_text("#health"):
                for pid in paused_pids:
                    os.kill(pid, signal.SIGSTOP)
                    asyncio.get_running_loop().call_later(0.2, os.kill, pid, signal.SIGCONT)
                await asyncio.gather(player.launch(make_vessel()), asyncio.sleep(2))
        assert page.count_elements("#waits .badge.bad") > 0


def test_degraded_views_of_all_nodes_are_summed(page, admin):
    """Only overload degrades a view, so the test edits the nodes' reports."""
    page.open_dashboard(admin)
    assert not page.find_element("#object-store").is_displayed()
    page.driver.execute_script("""
        const fetchOriginal = fetch;
        fetch = async (...parameters) => new Response(
            (await (await fetchOriginal(...parameters)).text())
                .replaceAll(/("degraded_view_count": ?)"0"/g, '$1"2"'));
    """)
    page.wait_for_text("#health", "degraded views: 6")
    assert page.get_text("#degraded-count") == "6"


def test_object_store_failure_is_shown(page, tmp_path):
    with run_local_store(tmp_path) as store:
        config = [*store.node_config, "object_store.upload_interval_s=1"]
        with run_cluster(False, [f"--set={value}" for value in config]) as cluster:
            page.open_dashboard(AdminApi(cluster))
            page.wait_for_text("#object-store tbody", "^1ready.*2ready.*3ready")
            store.process.kill()
            page.wait_for_text("#health", "nodes that cannot upload: 3")
            page.wait_for_text("#object-store .bad", "requests fail")


def test_https_page_continues_on_another_node(page, tmp_path):
    with deploy_hosts(tmp_path) as hosts:
        hosts.found_cluster()
        hosts.restart_with_https()
        wait_until(lambda: hosts.is_healthy() and hosts.has_recorded_addresses())
        first_node, second_node, _ = hosts.manifest["nodes"]
        page.open_url(f"{first_node['admin_url']}/#token={hosts.token}&body=Mars&time=5")
        assert page.driver.get_log("browser") == []
        hosts.kill_nodes([first_node])
        page.wait_for_text("#nodes tbody tr", "^1unreachable")
        page.click_link("#outage", "node 2")
        wait_until(
            lambda: page.driver.current_url == f"{second_node['admin_url']}/#body=Mars&time=5")
        page.wait_for_text("#health", "unreachable nodes: 1")


def test_back_after_signing_out_on_another_node_shows_no_data(page, admin):
    page.open_dashboard(admin)
    page.click_link("#nodes", 2)
    wait_until(lambda: not page.driver.current_url.startswith(admin.url))
    page.wait_for_text("#cluster-summary", "3 nodes")
    page.find_element("#sign-out").click()
    wait_until(lambda: page.count_elements("#sign-in:not([hidden])"))
    page.driver.back()
    wait_until(lambda: page.driver.current_url.startswith(admin.url)
               and page.count_elements("#sign-in:not([hidden])"), timeout_s=30)
    assert page.count_elements("td") == 0


async def test_removed_vessel_is_found_from_its_owner_and_has_its_last_name(page, admin):
    admin.call_operator("create_accounts", accounts=[{"player_id": 503, "time": 70 * DAY_MS}])
    async with Endpoint(admin.cluster, "tcp").make_player(503) as player:
        await player.warp_to(player.time + 1000)
        vessel_id = await player.launch(make_vessel(name="first name"))
        owned_time = player.time
        await player.warp_to(player.time + 60_000)
        await player.update(vessel_id, make_vessel().state)
    admin.run_command("vessel", "rename", vessel_id, "last name")
    admin.call_operator("remove_vessel", vessel_id=vessel_id)

    page.open_dashboard(admin, "player=503&camera=0_0_0_0_5")
    page.wait_for_text("#player output", "enter a time")
    assert str(vessel_id) not in page.get_text("#player table")
    page.submit_text("#player input[name=time]", f"{owned_time + 10_000}ms")
    page.click_link("#player", vessel_id)
    assert "camera" not in page.driver.current_url

    # With pages of one version, the first holds only the launch.
    page.driver.execute_script("""
        const fetchOriginal = fetch;
        fetch = (path, options) => fetchOriginal(path, path.endsWith("list_versions")
            ? { ...options, body: JSON.stringify({ ...JSON.parse(options.body), limit: 1 }) }
            : options);
    """)
    page.submit_text("#map input", "80d")
    page.wait_for_text("#vessel output", "^last name.*removed at 70d.*At 80d")
    assert page.get_text("#growth-period") == "measuring growth"


def test_lost_node_is_shown(page):
    with run_cluster(has_tls=False) as cluster:
        page.open_dashboard(AdminApi(cluster))
        os.kill(cluster.manifest["nodes"][2]["pid"], signal.SIGKILL)
        page.wait_for_text("#health", "unreachable nodes: 1")
        assert page.get_text("#nodes table .bad") == "unreachable"
        assert page.count_elements("#shards .good") == 0
        assert page.get_text("#totals .storage-note") == "counts only 2 of 3 data nodes"
    page.wait_for_text("#health", "stale")
    page.wait_for_text("#online-count.stale", "0")
    page.wait_for_text("#nodes .error", "the node that serves this page is unreachable")
