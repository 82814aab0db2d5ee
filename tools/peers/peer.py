"""What the comparison needs from a database, and the server processes behind it."""

import contextlib
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import Callable, NamedTuple, Protocol, Sequence

import psutil

HOST = "127.0.0.1"
REPLICA_COUNT = 3
TIMEOUT_S = 120


class Update(NamedTuple):
    vessel_id: int
    stamp: int
    state: bytes


class Connection(Protocol):
    def append_updates(self, updates: Sequence[Update]) -> int:
        """Appends each update unless its vessel has a later stamp.

        Returns the number appended, once two replicas have synced them to disk.
        """

    def read_history(self, vessel_id: int) -> list[Update]:
        """Returns all stored updates of `vessel_id`."""


class Servers(contextlib.ExitStack):
    """Owns server processes, and stops them on exit."""

    def __init__(self) -> None:
        super().__init__()
        self._processes: list[psutil.Process] = []

    def start_process(self, command: Sequence[str | Path], log_file: Path,
                      stop_signal: signal.Signals, user: str | None = None) -> None:
        with log_file.open("wb") as log:
            process = self.enter_context(subprocess.Popen(
                command, stdout=log, stderr=log, cwd=log_file.parent, user=user))
        self.callback(process.send_signal, stop_signal)
        self._processes.append(psutil.Process(process.pid))

        def print_log_on_error(error_type: object, *_: object) -> None:
            if error_type is not None:
                print(f"{log_file} ends with:\n{log_file.read_text()[-1000:]}", file=sys.stderr)

        self.push(print_log_on_error)

    def measure_cpu_s(self) -> float:
        """Returns the user and system time of the servers and their live and exited children."""
        cpu_s = 0.0
        for server in self._processes:
            for process in [server, *server.children(recursive=True)]:
                with contextlib.suppress(psutil.NoSuchProcess):
                    times = process.cpu_times()
                    cpu_s += times.user + times.system + times.children_user + times.children_system
        return cpu_s


class Peer(Protocol):
    """A primary, at replica index 0, and two replicas. Writer processes get a pickled copy."""

    def start_servers(self, servers: Servers, data_directory: Path) -> None:
        """Returns once the primary replicates to both replicas."""

    def open_connection(self, replica_index: int) -> Connection:
        ...

    def finish_deferred_work(self) -> None:
        """Returns once every replica has all updates in their permanent form on disk."""


def find_free_ports() -> list[int]:
    with contextlib.ExitStack() as sockets:
        ports = [sockets.enter_context(socket.create_server((HOST, 0))).getsockname()[1]
                 for _ in range(REPLICA_COUNT)]
    return ports


def wait_until(condition: Callable[[], object], retried_error: type[Exception],
               description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(retried_error):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError(f"waited {TIMEOUT_S} s for {description}")
