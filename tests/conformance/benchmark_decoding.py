"""Prints the CPU time of each SDK for a frame in which all 256 vessels of its view have moved.

A scripted node sends 20 frames a second. Each cell has two times, both less the time while no frame
arrives. The first is that of the game's thread: the main thread of the driver, or in Chromium of
the renderer, with its garbage collection and whatever I/O runs on it. The second is that of the
whole process tree. The last row is the control: Chromium receives the same frames without an SDK,
and only counts them.
"""

import argparse
import asyncio
import contextlib
import random
import time
from pathlib import Path

from browser import run_browser, serve_directory
from driver import Driver, wait_until
from local_cluster import make_vessel
from scripted_node import ScriptedNode
from sdks import BUILD_ROOT, SDKS
from subspace import messages as v1
from subspace.orbit import load_solar_system

VESSEL_COUNT = 256
FRAME_INTERVAL_MS = 50
PAYLOAD_BYTES = 64
WARMUP_FRAME_COUNT = 1000
# Chromium's own startup tasks take about 35 s, and would distort the idle load and one column.
BROWSER_STARTUP_S = 45
IDLE_FRAME_INTERVAL_S = 0.9
# Velocity, attitude and payload runs.
DIFFERENCE_FLAGS = 16 | 32 | 128
CONTROL_NAME = "chromium-without-sdk"
CONTROL_SCRIPT = """
    window.frameCount = 0;
    window.socket = new WebSocket(arguments[0]);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => socket.send(new Uint8Array(arguments[1]));
    socket.onmessage = ({ data }) => { frameCount += data.byteLength > 0; };
"""


def encode_varint(value):
    if value < 0x80:
        return bytes([value])
    return bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def generate_differences(generator):
    records = b""
    for vessel_id in range(1, VESSEL_COUNT + 1):
        residuals = [generator.randrange(1 << 14) for _ in range(3 + 3 + 4)]
        payload_run = [generator.randrange(PAYLOAD_BYTES - 8), 2 * 8]
        records += bytes([DIFFERENCE_FLAGS]) + b"".join(map(encode_varint, [
            vessel_id << 16, FRAME_INTERVAL_MS, *residuals, *payload_run])) + generator.randbytes(8)
    return records


def list_process_tree(pid):
    pids = [pid]
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            for child in (task / "children").read_text().split():
                pids += list_process_tree(int(child))
    return pids


def measure_cpu_s(root_pid, is_browser):
    """Returns the time of the game's thread, and that of the process tree."""
    thread_s = tree_s = 0
    for pid in list_process_tree(root_pid):
        directory = Path(f"/proc/{pid}")
        with contextlib.suppress(OSError):
            # The process's CPU clock, as from clock_getcpuclockid(). It includes ended threads.
            tree_s += time.clock_gettime(~pid << 3 | 2)
            if (b"--type=renderer" in (directory / "cmdline").read_bytes() if is_browser
                    else pid == root_pid):
                thread_s += int((directory / "schedstat").read_text().split()[0]) / 1e9
    assert thread_s > 0
    return thread_s, tree_s


class MovingViewNode(ScriptedNode):
    def __init__(self, welcome):
        super().__init__()
        self.time = 0
        generator = random.Random(1)
        self.differences = [generate_differences(generator) for _ in range(64)]
        self.landing = v1.ServerFrame(welcome=welcome, clock=v1.Clock(rate=1))
        self.landing.view.is_landing = True
        for vessel_id in range(1, VESSEL_COUNT + 1):
            state = v1.VesselState(motion=make_vessel().state.motion, payload=bytes(PAYLOAD_BYTES))
            self.landing.view.versions.add(vessel_id=vessel_id, sequence=1, state=state,
                                           attributes=v1.VesselAttributes(name="Ship"))

    async def send_frames(self, frame_count, interval_s, has_view=True):
        for index in range(frame_count):
            self.time += FRAME_INTERVAL_MS * has_view
            view = v1.ViewUpdate(differences=self.differences[index % 64]) if has_view else None
            await self.send_frame(v1.ServerFrame(universe_time=self.time, view=view))
            await asyncio.sleep(interval_s)


class CpuMeter:
    """Sends a node's frames, and measures the process tree that receives them."""

    def __init__(self, node, pid, is_browser, wait_for_delivery):
        self._node, self._pid, self._wait_for_delivery = node, pid, wait_for_delivery
        self._is_browser = is_browser
        self._idle_loads = []

    async def measure_idle_load(self):
        startup_s = BROWSER_STARTUP_S if self._is_browser else 0
        await self._node.send_frames(
            round(startup_s / IDLE_FRAME_INTERVAL_S), IDLE_FRAME_INTERVAL_S, False)
        for _ in range(WARMUP_FRAME_COUNT // 20):
            await self._measure_loads(20, 0)
        self._idle_loads, _ = await self._measure_loads(5, IDLE_FRAME_INTERVAL_S, False)

    async def measure_frame_ms(self, frame_count, has_view):
        """Returns the time of the game's thread, and that of the process tree."""
        loads, time_s = await self._measure_loads(frame_count, FRAME_INTERVAL_MS / 1000, has_view)
        return [(load - idle_load) * time_s * 1000 / frame_count
                for load, idle_load in zip(loads, self._idle_loads)]

    async def _measure_loads(self, *frames):
        """Returns both loads in cores, and the elapsed seconds."""
        starts_s, start_time = measure_cpu_s(self._pid, self._is_browser), time.monotonic()
        await self._node.send_frames(*frames)
        await self._wait_for_delivery()
        ends_s, time_s = measure_cpu_s(self._pid, self._is_browser), time.monotonic() - start_time
        return [(end_s - start_s) / time_s for start_s, end_s in zip(starts_s, ends_s)], time_s


async def measure_sdk(sdk, welcome, frame_count):
    """Returns the milliseconds per frame: empty, with a view, and with each vessel located."""
    node = MovingViewNode(welcome)

    async def has_caught_up():
        return (await driver.get_state()).time == node.time

    async with Driver(sdk).run_process() as driver, node.accept_login(driver):
        meter = CpuMeter(node, driver.pid, sdk.runs_in_browser, lambda: wait_until(has_caught_up))
        await node.send_frame(node.landing)
        await driver.run_command("render", 1)
        await meter.measure_idle_load()
        results = []
        for has_view, is_rendering in ((False, 0), (True, 0), (True, 1)):
            await driver.run_command("render", is_rendering)
            start_count = (await driver.get_state()).located_count
            results.append(await meter.measure_frame_ms(frame_count, has_view))
        assert (await driver.get_state()).located_count - start_count == frame_count * VESSEL_COUNT
        assert {version.sequence for version, _ in (await driver.get_view(node.time)).values()} == {
            1 + node.time // FRAME_INTERVAL_MS}
    return results


async def measure_control(welcome, frame_count):
    """Returns the milliseconds per frame: empty, and with a view."""
    node = MovingViewNode(welcome)
    with serve_directory(BUILD_ROOT / "drivers/browser") as page_url, run_browser() as browser:
        browser.get(f"{page_url}/sdk.js")
        async with node.run_server(uses_websocket=True) as url:
            login = v1.ClientFrame(login=v1.Login()).SerializeToString()
            browser.execute_script(CONTROL_SCRIPT, url, list(login))
            await node.receive_frame()
            # Each query through WebDriver would add to the browser's CPU time.
            meter = CpuMeter(node, browser.service.process.pid, True, lambda: asyncio.sleep(0.05))
            await meter.measure_idle_load()
            start_count = browser.execute_script("return frameCount")
            results = [await meter.measure_frame_ms(frame_count, has_view)
                       for has_view in (False, True)]
            assert browser.execute_script("return frameCount") - start_count == 2 * frame_count
    return results


def print_row(name, results):
    print(f"| {name} |", *(f"{thread_ms:.2f} / {tree_ms:.2f} |" for thread_ms, tree_ms in results),
          flush=True)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sdk", action="append",
                        choices=[*(sdk.name for sdk in SDKS), CONTROL_NAME])
    parser.add_argument("--frame-count", type=int, default=200)
    arguments = parser.parse_args()
    bodies = [v1.Body(**vars(body)) for body in load_solar_system().bodies.values()]
    welcome = v1.Welcome(protocol_version=1, player_id=1, bodies=bodies)
    print("| SDK | empty frame, ms | 256 updates | and located |\n|---|---|---|---|")
    for sdk in SDKS:
        if not arguments.sdk or sdk.name in arguments.sdk:
            print_row(sdk.name, await measure_sdk(sdk, welcome, arguments.frame_count))
    if not arguments.sdk or CONTROL_NAME in arguments.sdk:
        print_row(CONTROL_NAME, await measure_control(welcome, arguments.frame_count))


if __name__ == "__main__":
    asyncio.run(main())
