"""Two players of examples/browser, in windows of their own."""

import re
import subprocess

import pytest
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.by import By

from admin_api import wait_until
from browser import run_browser
from local_cluster import PROGRAM
from paths import REPOSITORY
from sdks import WITH_TOOLS

MARKUP = "<img src=x onerror=alert(1)> ahoy"


@pytest.fixture
def url():
    command = [WITH_TOOLS, "node", REPOSITORY / "examples/browser/start.ts", PROGRAM, "0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield re.search(r"http\S+", process.stdout.readline())[0]
        finally:
            process.terminate()


def wait_for_text(browser, element_id, pattern):
    """Returns the match."""
    matches = []

    def find_match():
        script = "return document.getElementById(arguments[0]).textContent"
        matches.append(re.search(pattern, browser.execute_script(script, element_id)))
        return matches[-1]
    try:
        wait_until(find_match, timeout_s=90)
    except AssertionError:
        pytest.fail(f"#{element_id} lacks {pattern!r}: {browser.find_element(By.XPATH, '/*').text}")
    return matches[-1]


def click_ship_button(browser, name, label):
    """In one step, because the next frame may move the row."""
    wait_until(lambda: browser.execute_script("""
        const row = [...document.querySelectorAll("#ships tr")]
            .find((candidate) => candidate.cells[0].textContent === arguments[0]);
        [...(row?.querySelectorAll("button") ?? [])]
            .find((button) => button.textContent === arguments[1])?.click();
        return Boolean(row);
    """, name, label), timeout_s=90)


def get_subspace(browser):
    return int(wait_for_text(browser, "status", r"(?s)subspace (-?\d+).*View: complete")[1])


def test_players_warp_chat_sync_dock_and_thrust(url):
    with run_browser() as alice, run_browser() as bob:
        for browser, player_id in ((alice, 111), (bob, 114)):
            browser.get(f"{url}#{player_id}")
            wait_for_text(browser, "player", f"Player {player_id}")
        wait_for_text(alice, "ships", "Ship 114")
        first_subspace = get_subspace(bob)
        assert get_subspace(alice) == first_subspace

        alice.find_element(By.ID, "warp-minutes").click()
        wait_until(lambda: get_subspace(alice) > first_subspace + 500_000)
        alice.find_element(By.ID, "chat-text").send_keys(MARKUP + "\n")
        wait_for_text(bob, "chat", "Player 111: " + re.escape(MARKUP))
        assert get_subspace(bob) == first_subspace
        click_ship_button(alice, "Ship 114", "Sync to owner")
        wait_for_text(alice, "error", "TARGET_IN_PAST")

        click_ship_button(bob, "Ship 111", "Sync to owner")
        wait_until(lambda: get_subspace(bob) == get_subspace(alice))
        click_ship_button(bob, "Ship 111", "Dock")
        wait_for_text(bob, "status", "Docked to Ship 111")
        wait_for_text(alice, "ships", r"Ship 1140 m")
        bob.find_element(By.ID, "undock").click()
        wait_for_text(bob, "status", r"Flying at 7546\.\d m/s")

        ActionChains(bob).key_down(Keys.ARROW_RIGHT).pause(1).key_up(Keys.ARROW_RIGHT).perform()
        wait_for_text(bob, "status", r"Flying at 7(5[5-9]|[6-9]\d)\d\.\d m/s")
        wait_for_text(alice, "ships", r"Ship 114[1-9]\d+ m")
        assert alice.get_log("browser") == bob.get_log("browser") == []
