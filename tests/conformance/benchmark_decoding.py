"""Prints the CPU time of each SDK for a frame in which all 256 vessels of its view have moved.

A scripted node sends 20 frames a second. The time is that of the driver's whole process tree, with
its sockets, runtime and garbage collection, less its time while no frame arrives.
"""

import argparse
import asyncio
import contextlib
import random
import time
from pathlib import Path

import websockets

from driver import Driver, wait_until
from local_cluster import make_vessel, run_cluster
from scripted_node import ScriptedNode
from sdks import SDKS
from subspace import messages as v1

VESSEL_COUNT = 256
FRAME_INTERVAL_MS = 50
PAYLOAD_BYTES = 64
WARMUP_FRAME_COUNT = 1000
# Velocity, attitude and payload runs.
DIFFERENCE_FLAGS = 16 | 32 | 128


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


def measure_cpu_s(pid):
    # The process's CPU clock, as from clock_getcpuclockid(). It includes threads that have ended.
    total_s = time.clock_gettime(~pid << 3 | 2)
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            total_s += sum(map(measure_cpu_s, map(int, (task / "children").read_text().split())))
    return total_s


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


async def measure_sdk(sdk, welcome, frame_count):
    """Returns the milliseconds per frame: empty, with a view, and with each vessel located."""
    node = MovingViewNode(welcome)

    async def measure_load(*frames):
        start_cpu_s, start_time = measure_cpu_s(driver.pid), time.monotonic()
        await node.send_frames(*frames)
        await wait_until(has_caught_up)
        return measure_cpu_s(driver.pid) - start_cpu_s, time.monotonic() - start_time

    async def has_caught_up():
        return (await driver.get_state()).time == node.time

    async with Driver(sdk).run_process() as driver, node.accept_login(driver):
        await node.send_frame(node.landing)
        await driver.run_command("render", 1)
        for _ in range(WARMUP_FRAME_COUNT // 20):
            await measure_load(20, 0)
        idle_cpu_s, idle_time_s = await measure_load(5, 0.9, False)
        results = []
        for has_view, is_rendering in ((False, 0), (True, 0), (True, 1)):
            await driver.run_command("render", is_rendering)
            start_count = (await driver.get_state()).located_count
            cpu_s, time_s = await measure_load(frame_count, FRAME_INTERVAL_MS / 1000, has_view)
            results.append((cpu_s - idle_cpu_s * time_s / idle_time_s) * 1000 / frame_count)
        assert (await driver.get_state()).located_count - start_count == frame_count * VESSEL_COUNT
        assert {version.sequence for version, _ in (await driver.get_view(node.time)).values()} == {
            1 + node.time // FRAME_INTERVAL_MS}
    return results


async def fetch_welcome(cluster):
    address = cluster.manifest["nodes"][0]["websocket_address"]
    async with websockets.connect(f"ws://{address}") as link:
        login = v1.Login(protocol_version=1, token=cluster.sign_player_token(), client_id=1,
                         declines_redirect=True, requests_bodies=True)
        await link.send(v1.ClientFrame(login=login).SerializeToString())
        while not (frame := v1.ServerFrame.FromString(await link.recv())).HasField("welcome"):
            pass
        return frame.welcome


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sdk", action="append", choices=[sdk.name for sdk in SDKS])
    parser.add_argument("--frame-count", type=int, default=200)
    arguments = parser.parse_args()
    with run_cluster(has_tls=False) as cluster:
        welcome = await fetch_welcome(cluster)
    print("| SDK | empty frame, ms | 256 updates | and located |\n|---|---|---|---|")
    for sdk in SDKS:
        if not arguments.sdk or sdk.name in arguments.sdk:
            results = await measure_sdk(sdk, welcome, arguments.frame_count)
            print(f"| {sdk.name} |", *(f"{result:.2f} |" for result in results), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
