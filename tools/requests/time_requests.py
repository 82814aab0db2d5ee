"""Starts three nodes, runs subspace-requests on them, and then times the Python SDK and HTTP."""

import argparse
import asyncio
import http.client
import json
import random
import ssl
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Awaitable, Callable

from subspace import Client, Location, Options, messages as v1

SAMPLE_COUNT = 200
EARTH_ID = 4
PAGE_SIZE = 100


async def time_request(name: str, send_request: Callable[[], Awaitable[object]]) -> None:
    times_ms = []
    for _ in range(SAMPLE_COUNT):
        start_time = time.perf_counter()
        await send_request()
        times_ms.append((time.perf_counter() - start_time) * 1e3)
    times_ms.sort()
    print(f"{name:<40} p50 {times_ms[SAMPLE_COUNT // 2]:7.2f} ms  "
          f"p99 {times_ms[SAMPLE_COUNT * 99 // 100]:7.2f} ms", flush=True)


async def time_sdk(scheme: str, addresses: list[str], token: str, options: Options) -> None:
    async with Client([f"{scheme}://{each}" for each in addresses], token, options) as client:
        def list_vessels() -> Awaitable[v1.VesselPage]:
            return client.list_vessels(v1.ListVessels(
                body_id=EARTH_ID, after_vessel_id=random.getrandbits(63), limit=PAGE_SIZE))

        state = Location(EARTH_ID, (0, 0, 6.8e6), (0, 7656, 0)).to_state()
        ship = await client.launch(v1.NewVessel(state=state))
        vessel_ids = [record.version.vessel_id for record in (await list_vessels()).vessels]
        await time_request(f"Python {scheme}: update", lambda: client.update(ship, state))
        await time_request(f"Python {scheme}: look up a vessel",
                           lambda: client.get_vessel(random.choice(vessel_ids)))
        await time_request(f"Python {scheme}: list 100 vessels", list_vessels)


async def time_http(url: str, token: str) -> None:
    async def post_request(kind: str, **body: object) -> None:
        connection = http.client.HTTPConnection(url.removeprefix("http://"))
        connection.request("POST", f"/v1/operator/{kind}", json.dumps(body),
                           {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        text = response.read().decode()
        connection.close()
        if response.status != 200:
            raise RuntimeError(f"{kind} returned status {response.status}: {text}")

    await time_request("HTTP: get an account", lambda: post_request(
        "get_account", player_id=random.randint(1, 1000)))
    await time_request("HTTP: change an account", lambda: post_request(
        "change_account", player_id=random.randint(1, 1000), is_muted=True))
    await time_request("HTTP: list 100 vessels", lambda: post_request(
        "list_vessels", time=1000, listing={
            "body_id": EARTH_ID, "after_vessel_id": random.getrandbits(63), "limit": PAGE_SIZE}))


async def time_cluster(program: Path, directory: str) -> None:
    def sign_token(identity_flag: str) -> str:
        command = [str(program), "token", "--cluster", directory, identity_flag]
        return subprocess.check_output(command, text=True).strip()

    manifest = json.loads(Path(directory, "cluster.json").read_text())
    context = ssl.create_default_context(cafile=manifest["ca_certificate_file"])
    for scheme, key in ("tls", "client_address"), ("wss", "websocket_address"):
        await time_sdk(scheme, [node[key] for node in manifest["nodes"]],
                       sign_token("--player=3"), Options(ssl_context=context))
    await time_http(manifest["nodes"][0]["admin_url"], sign_token("--operator"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vessel-count", type=int, default=20_000, help="a multiple of 20,000")
    parser.add_argument("--program-directory", type=Path, default="build/release/bin")
    arguments = parser.parse_args()
    program = arguments.program_directory / "subspace"
    with tempfile.TemporaryDirectory() as directory, subprocess.Popen(
        [program, "cluster", "up", "--json", "--data-directory", directory,
         "--setting=max_reads_per_second=1000000", "--setting=max_commands_per_second=1000000",
         "--setting=max_cpu_us_per_second=1000000000",
         "--setting=max_stored_bytes_per_hour=1000000000000"],
        stdout=subprocess.PIPE,
    ) as cluster:
        try:
            if not (cluster.stdout and cluster.stdout.readline()):
                raise RuntimeError("`subspace cluster up` exited before it was ready")
            subprocess.run([arguments.program_directory / "subspace-requests", "--cluster",
                            directory, f"--vessel-count={arguments.vessel_count}"], check=True)
            asyncio.run(time_cluster(program, directory))
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()
