"""A cluster that is deployed and operated with the `subspace` command, on loopback addresses."""

import argparse
import contextlib
import json
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any, Callable, Iterator, TypeVar

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
Json = dict[str, Any]


def add_deployment_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--program-directory", type=Path, default=Path("build/release/bin"))
    parser.add_argument("--nodes-per-machine", type=int, default=1)
    parser.add_argument("--first-port", type=int, default=7400)


def parse_cpus(text: str) -> list[int]:
    first, _, last = text.partition("-")
    return list(range(int(first), int(last or first) + 1))


def wait_until(condition: Callable[[], bool], timeout_s: float = 600) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition.__name__} is false after {timeout_s} s")
        time.sleep(0.2)


class Deployment:
    """Machine N is the address 127.0.0.N."""

    subnet = "127.0.0"

    def __init__(self, arguments: argparse.Namespace, directory: Path) -> None:
        self.arguments = arguments
        self.directory = directory
        self.manifest: Json = {"nodes": []}
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.start_machines([1, 2, 3])
        self.token = self.run_command("token", "--operator").strip()

    def run_command(self, *words: object) -> str:
        command = [self.arguments.program_directory / "subspace", *words,
                   "--cluster", self.directory]
        return subprocess.check_output(list(map(str, command)), text=True)

    def start_machines(self, numbers: list[int]) -> None:
        old_count = len(self.manifest["nodes"])
        self.manifest = json.loads(self.run_command(
            "cluster", "configure", *(f"{self.subnet}.{number}" for number in numbers), "--json",
            "--nodes-per-host", self.arguments.nodes_per_machine,
            "--first-port", self.arguments.first_port, "--data-root", self.directory / "data"))
        self.start_nodes(self.manifest["nodes"][old_count:])
        wait_until(lambda: all(map(self.is_listening, self.list_running_nodes())))

    def is_listening(self, node: Json) -> bool:
        self.check_processes()
        try:
            with self.opener.open(node["admin_url"] + "/healthz"):
                return True
        except OSError:
            return False

    def list_overrides(self, node: Json) -> list[str]:
        return []

    def start_nodes(self, nodes: list[Json]) -> None:
        for node in nodes:
            command = [self.arguments.program_directory / "subspace", "node",
                       "--exit-on-stdin-close", "--config", node["config_file"],
                       *(f"--set={override}" for override in self.list_overrides(node))]
            with open(self.directory / f"node{node['id']}.log", "ab") as log:
                self.processes[node["id"]] = subprocess.Popen(
                    command, stdin=subprocess.PIPE, stderr=log)

    def kill_nodes(self, nodes: list[Json]) -> None:
        for node in nodes:
            self.processes[node["id"]].kill()
        for node in nodes:
            self.processes.pop(node["id"]).communicate()

    def stop_nodes(self, nodes: list[Json]) -> None:
        for node in nodes:
            self.processes[node["id"]].terminate()
        for node in nodes:
            self.processes[node["id"]].wait()
        self.kill_nodes(nodes)

    def list_running_nodes(self) -> list[Json]:
        return [node for node in self.manifest["nodes"] if node["id"] in self.processes]

    def check_processes(self) -> None:
        for node_id, process in self.processes.items():
            if process.poll() is not None:
                log = (self.directory / f"node{node_id}.log").read_text()
                raise RuntimeError(f"node {node_id} exited with {process.poll()}: {log[-2000:]}")

    def fetch_json(self, path: str, body: Json | None = None) -> Json:
        self.check_processes()
        request = urllib.request.Request(
            self.list_running_nodes()[0]["admin_url"] + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}"})
        with self.opener.open(request) as response:
            return json.load(response)

    def is_healthy(self) -> bool:
        """Every running node is ready, and every group has three serving replicas."""
        try:
            status = self.fetch_json("/v1/cluster/status")
        except OSError:
            return False
        ready_ids = {node["record"]["id"] for node in status["nodes"] if node["state"] == "ready"}
        return (ready_ids == self.processes.keys() and status["is_balanced"]
                and status["under_replicated_group_count"] == 0)

    def make_bench_command(self, scenario: str | Path, *options: object,
                           is_checked: bool = False) -> list[str]:
        """`scenario` is a name in scenarios/, or a path."""
        addresses = ",".join(node["client_address"] for node in self.list_running_nodes())
        return list(map(str, [
            self.arguments.program_directory / "subspace-bench", "run",
            scenario if isinstance(scenario, Path) else SCENARIO_DIRECTORY / f"{scenario}.toml",
            "--connect", addresses, *([] if is_checked else ["--no-check"]),
            "--token-key", self.manifest["token_key_file"],
            "--operator-key",
            self.manifest.get("operator_key_file", self.manifest["token_key_file"]),
            "--ca", self.manifest["ca_certificate_file"], *options]))


DeploymentKind = TypeVar("DeploymentKind", bound=Deployment)


@contextlib.contextmanager
def deploy_nodes(
    arguments: argparse.Namespace, kind: type[DeploymentKind]
) -> Iterator[DeploymentKind]:
    """Starts the nodes of three machines, which are in no cluster yet."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory:
        deployment = kind(arguments, Path(directory))
        try:
            yield deployment
        finally:
            deployment.kill_nodes(deployment.list_running_nodes())


@contextlib.contextmanager
def run_load(command: list[str]) -> Iterator[subprocess.Popen[str]]:
    """Runs the benchmark, and enters when its measurement starts."""
    with subprocess.Popen(["stdbuf", "-oL", *command], stdout=subprocess.PIPE, text=True) as bench:
        try:
            assert bench.stdout is not None
            for line in bench.stdout:
                print(line, end="", flush=True)
                if not re.match(r" *\d+ s:", line):
                    continue
                yield bench
                print(bench.communicate()[0], end="", flush=True)
                return
            raise RuntimeError(f"subspace-bench exited with {bench.wait()} before its measurement")
        finally:
            bench.terminate()


@contextlib.contextmanager
def time_step(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{name}: {time.monotonic() - start_time:.1f} s", flush=True)
