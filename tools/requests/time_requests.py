"""Starts three nodes, runs subspace-requests on them, and then times every kind of request
through the SDKs' conformance drivers, and every operator's request through HTTP."""

import argparse
import asyncio
import collections
import contextlib
import http.client
import json
import random
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, AsyncIterator

from google.protobuf import json_format
from google.protobuf.message import Message

from driver import Driver
from request_kinds import SendRequest, Session
from sdks import SDKS, Sdk
from subspace import messages as v1

# Long enough that no request waits for the round of its predecessor.
PAUSE_RANGE_S = 0.005, 0.02
OPERATOR_KINDS = {field.message_type: field.name
                  for field in v1.OperatorRequest.DESCRIPTOR.oneofs_by_name["kind"].fields}


class Timings:
    def __init__(self) -> None:
        self.times_ms: dict[str, dict[str, list[float]]] = collections.defaultdict(
            lambda: collections.defaultdict(list))

    def wrap_sender(self, column: str, send: SendRequest) -> SendRequest:
        async def send_timed(message: Message) -> v1.Reply:
            await asyncio.sleep(random.uniform(*PAUSE_RANGE_S))
            start_time = time.perf_counter()
            reply = await send(message)
            self.times_ms[type(message).__name__][column].append(
                (time.perf_counter() - start_time) * 1e3)
            return reply
        return send_timed

    def print_table(self, columns: list[str]) -> None:
        print("\n| median / longest, ms |", " | ".join(columns), "|")
        print("|---" * (1 + len(columns)) + "|")
        for kind, row in self.times_ms.items():
            cells = (f"{statistics.median(row[name]):.1f} / {max(row[name]):.0f}"
                     for name in columns)
            print(f"| `{kind}` |", " | ".join(cells), "|", flush=True)


class Cluster:
    def __init__(self, program: Path, directory: str) -> None:
        self.program = program
        self.directory = directory
        self.manifest: dict[str, Any] = json.loads(Path(directory, "cluster.json").read_text())
        self.operator_token = self.sign_token("--operator")

    def sign_token(self, identity_flag: str) -> str:
        command = [str(self.program), "token", "--cluster", self.directory, identity_flag]
        return subprocess.check_output(command, text=True).strip()

    @contextlib.asynccontextmanager
    async def connect_player(self, sdk: Sdk, player_id: int) -> AsyncIterator[Driver]:
        scheme, key = (("wss", "websocket_address") if sdk.uses_websocket
                       else ("tls", "client_address"))
        async with Driver(sdk).run_process() as driver:
            await driver.start_login([f"{scheme}://{node[key]}" for node in self.manifest["nodes"]],
                                     self.sign_token(f"--player={player_id}"),
                                     Path(self.manifest["ca_certificate_file"]).read_bytes())
            await driver.receive_event("welcome")
            yield driver

    async def post_request(self, message: Message) -> v1.Reply:
        kind = OPERATOR_KINDS[message.DESCRIPTOR]
        address = self.manifest["nodes"][0]["admin_url"].removeprefix("http://")
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("POST", f"/v1/operator/{kind}", json_format.MessageToJson(message),
                               {"Authorization": f"Bearer {self.operator_token}"})
            response = connection.getresponse()
            text = response.read().decode()
        if response.status != 200:
            raise RuntimeError(f"{kind} returned status {response.status}: {text}")
        # Parsing a page in Python would take longer than the request.
        if kind not in ("create_vessels", "announce"):
            return v1.Reply()
        return v1.Reply(operator_result=json_format.Parse(text, v1.OperatorResult()))


async def time_cluster(cluster: Cluster, sdks: list[Sdk], repeat_count: int) -> None:
    players, operators = Timings(), Timings()
    for player_id, sdk in enumerate(sdks, 100):
        async with cluster.connect_player(sdk, player_id) as driver:
            send = players.wrap_sender(sdk.name, driver.send)
            session = Session(send, cluster.post_request, driver.get_stamp, player_id)
            for _ in range(repeat_count):
                await session.send_player_requests()
            await send(v1.Logout())
    players.print_table([sdk.name for sdk in sdks])

    async with cluster.connect_player(sdks[0], 99) as driver:
        session = Session(operators.wrap_sender("HTTP", cluster.post_request), cluster.post_request,
                          driver.get_stamp, 99)
        for _ in range(repeat_count):
            await session.send_operator_requests(driver.send)
    operators.print_table(["HTTP"])


def main() -> None:
    sdks = {sdk.name: sdk for sdk in SDKS if sdk.has_tls and sdk.takes_authority}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--vessel-count", type=int, default=20_000, help="a multiple of 20,000")
    parser.add_argument("--repeat-count", type=int, default=20, help="of each kind and SDK")
    parser.add_argument("--sdks", nargs="+", choices=sdks, default=["cpp", "python"],
                        help="`make test-sdks` builds the drivers of the others")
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
            asyncio.run(time_cluster(Cluster(program, directory),
                                     [sdks[name] for name in arguments.sdks],
                                     arguments.repeat_count))
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()
