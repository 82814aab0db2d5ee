"""The SDKs of this repository, and how to start the driver of each."""

import contextlib
import dataclasses
import os
import subprocess
import sys
import tempfile
from collections.abc import Callable

from browser import run_browser, serve_directory
from paths import BUILD_DIRECTORY, REPOSITORY

BUILD_ROOT = REPOSITORY / "build"
WITH_TOOLS = REPOSITORY / "scripts/with-sdk-tools"
PORTABLE_PYTHON_DIRECTORY = BUILD_ROOT / "drivers/python-portable"
_CSHARP_DRIVER = BUILD_ROOT / "dotnet/bin/Driver/release/Driver.dll"


@dataclasses.dataclass(frozen=True)
class Sdk:
    name: str
    # Takes the control port, and returns a context manager that yields the driver's process id.
    launch: Callable
    uses_websocket: bool = False
    has_tls: bool = True
    # False if the driver accepts any certificate.
    takes_authority: bool = True
    # Its orbits equal the server's bit for bit.
    is_exact: bool = True
    controls_by_websocket: bool = False
    runs_in_browser: bool = False


def make_launcher(*command, **environment):
    @contextlib.contextmanager
    def launch(port):
        with subprocess.Popen([*command, str(port)], env=os.environ | environment) as process:
            try:
                yield process.pid
            finally:
                process.kill()
    return launch


@contextlib.contextmanager
def launch_in_wine(port):
    directory = BUILD_ROOT / "core-windows"
    with tempfile.TemporaryDirectory() as prefix:
        environment = {"WINEPREFIX": prefix, "WINEDEBUG": "-all", "WINEPATH": str(directory),
                       "WINEDLLOVERRIDES": "mscoree,mshtml="}
        launch = make_launcher("wine", directory / "driver/core_driver.exe", **environment)
        try:
            with launch(port) as pid:
                yield pid
        finally:
            # Ends the services of this prefix, and waits for that.
            for flag in ("-k", "-w"):
                subprocess.run(["wineserver", flag], env=os.environ | environment)


@contextlib.contextmanager
def launch_in_mono(port):
    with tempfile.TemporaryDirectory() as directory:
        environment = {"XDG_CONFIG_HOME": directory, "SUBSPACE_TRUST_DIRECTORY": directory}
        with make_launcher("mono", _CSHARP_DRIVER, **environment)(port) as pid:
            yield pid


def make_browser_launcher(is_hidden):
    @contextlib.contextmanager
    def launch(port):
        with serve_directory(BUILD_ROOT / "drivers/browser") as url, run_browser() as browser:
            browser.get(f"{url}/index.html#{port}")
            if is_hidden:
                browser.minimize_window()
            assert browser.execute_script("return document.hidden") == is_hidden
            yield browser.service.process.pid
    return launch


def make_python_launcher(*flags, package_directory=REPOSITORY / "clients/python"):
    return make_launcher(sys.executable, REPOSITORY / "tests/conformance/drivers/python_driver.py",
                         *flags, PYTHONPATH=str(package_directory))


_TYPESCRIPT = {"uses_websocket": True, "controls_by_websocket": True}
_BROWSER = {**_TYPESCRIPT, "takes_authority": False, "runs_in_browser": True}

SDKS = [
    Sdk("cpp", make_launcher(BUILD_DIRECTORY / "test/cpp_driver")),
    Sdk("core-linux", make_launcher(BUILD_DIRECTORY / "test/core_driver"), has_tls=False),
    Sdk("core-windows", launch_in_wine, has_tls=False),
    Sdk("csharp-mono", launch_in_mono),
    Sdk("csharp-dotnet", make_launcher(WITH_TOOLS, "dotnet", _CSHARP_DRIVER)),
    Sdk("typescript-node",
        make_launcher(WITH_TOOLS, "node", BUILD_ROOT / "drivers/node/driver.js"), **_TYPESCRIPT),
    Sdk("typescript-chromium", make_browser_launcher(False), **_BROWSER),
    Sdk("typescript-hidden-tab", make_browser_launcher(True), **_BROWSER),
    Sdk("python", make_python_launcher()),
    Sdk("python-plain-updates", make_python_launcher("--plain-updates")),
    Sdk("python-websocket", make_python_launcher(), uses_websocket=True),
    Sdk("python-portable", make_python_launcher(package_directory=PORTABLE_PYTHON_DIRECTORY)),
]
