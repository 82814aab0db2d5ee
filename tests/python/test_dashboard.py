"""The dashboard in headless Chromium, served by real nodes."""

import os
import re
import shutil
import signal

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from admin_api import DAY_MS, AdminApi, make_imported_vessel, wait_until
from local_cluster import run_cluster

HOSTILE_NAME = "<img src=x onerror=document.title=1></td><script>document.title=1</script>\u202e\"'"


class Page:
    def __init__(self, driver):
        self.driver = driver

    def open_dashboard(self, admin):
        self.driver.get("about:blank")
        self.driver.get_log("browser")
        self.driver.get(f"{admin.url}/#token={admin.token}")
        self.wait_for_text("#health", "healthy")
        self.wait_for_text("#map output", "vessels")

    def find_element(self, selector):
        return self.driver.find_element(By.CSS_SELECTOR, selector)

    def count_elements(self, selector):
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def get_text(self, selector):
        script = "return document.querySelector(arguments[0])?.textContent ?? ''"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector, pattern):
        wait_until(lambda: re.search(pattern, self.get_text(selector)), timeout_s=120)

    def submit_text(self, selector, text):
        self.find_element(selector).clear()
        self.find_element(selector).send_keys(text + "\n")

    def has_station_pixel(self):
        """Stations are the map's only marks with more red than blue."""
        return self.driver.execute_script("""
            const canvas = document.querySelector("#map canvas");
            const image = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
            return image.data.some((red, index) => index % 4 === 0 && red > image.data[index + 2]);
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
    for flag in ("headless", "disable-gpu", "disable-quic", "disable-background-networking",
                 "disable-component-update", "disable-dev-shm-usage", "window-size=1600,1400",
                 "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "no-proxy-server"):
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
    assert page.driver.current_url == admin.url + "/"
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
    page.wait_for_text("#subspace-count", "^3$")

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

    wait_until(page.has_station_pixel)
    page.submit_text("#map input", "29d 23h")
    page.wait_for_text("#map output", "^0 vessels$")
    wait_until(lambda: not page.has_station_pixel())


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


def test_lost_node_is_shown(page):
    with run_cluster(has_tls=False) as cluster:
        page.open_dashboard(AdminApi(cluster))
        os.kill(cluster.manifest["nodes"][2]["pid"], signal.SIGKILL)
        page.wait_for_text("#health", "unreachable nodes: 1")
        assert page.get_text("#nodes table .bad") == "unreachable"
        assert page.count_elements("#shards .good") == 0
    page.wait_for_text("#health", "stale")
