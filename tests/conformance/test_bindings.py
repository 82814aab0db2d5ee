"""What the TypeScript and C# SDKs add to the core."""

import socket
import subprocess

import pytest

from browser import run_browser, serve_directory
from driver import Driver
from paths import BUILD_DIRECTORY, REPOSITORY
from sdks import BUILD_ROOT, SDKS, WITH_TOOLS


def test_csharp(cluster):
    url = "tcp://" + cluster.manifest["nodes"][0]["client_address"]
    program = BUILD_ROOT / "dotnet/bin/BindingTests/release/BindingTests.dll"
    command = ["mono", program, url, cluster.sign_player_token()]
    assert subprocess.check_output(command, text=True, timeout=120) == "passed\n"


def test_typescript(cluster):
    url = "ws://" + cluster.manifest["nodes"][0]["websocket_address"]
    program = REPOSITORY / "tests/conformance/bindings/binding_tests.ts"
    subprocess.check_call([WITH_TOOLS, "node", program, url, cluster.sign_player_token()],
                          timeout=120)


@pytest.mark.parametrize("sdk_name", ["csharp-mono", "csharp-dotnet", "typescript-node"])
async def test_login_succeeds_while_lookups_are_slow_or_fail(sdk_name, cluster, tmp_path,
                                                             monkeypatch):
    (sdk,) = (sdk for sdk in SDKS if sdk.name == sdk_name)
    node = cluster.manifest["nodes"][0]
    url = f"ws://{node['websocket_address']}" if sdk.uses_websocket else (
        f"tcp://{node['client_address']}")
    token = cluster.sign_player_token()
    monkeypatch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "test/libmock_resolver.so"))
    monkeypatch.setenv("MOCK_RESOLVER_DIRECTORY", str(tmp_path))
    async with Driver(sdk).run_process() as driver:
        # The address and the delay in milliseconds. The last delay exceeds the driver's timeout.
        for record in ("127.0.0.1 8000", "invalid 0", "invalid 600000"):
            (tmp_path / "play.test").write_text(record)
            await driver.start_login([url.replace("127.0.0.1", "play.test")], token)
            await driver.receive_event("welcome")


def test_hidden_tab_without_any_socket_keeps_reconnecting():
    """The driver's own WebSocket would exempt the tab from Chromium's limit of a timer a minute."""
    with (socket.create_server(("127.0.0.1", 0)) as silent_node, run_browser() as browser,
          serve_directory(BUILD_ROOT / "drivers/browser") as url):
        browser.get(f"{url}/sdk.js")
        browser.minimize_window()
        browser.execute_script("""
            import("/sdk.js").then((sdk) => sdk.Client.create({ urls: [arguments[0]], token: "" }))
        """, f"ws://127.0.0.1:{silent_node.getsockname()[1]}")
        silent_node.settimeout(30)
        # Each attempt is a chain of three timers.
        connections = [silent_node.accept()[0] for _ in range(4)]
        for connection in connections:
            connection.close()
