"""Valkey: a stream per vessel, pipelined XADD, and one WAITAOF per batch.

XADD with the id `<stamp>-*` refuses a stamp below the stream's newest, so no script is needed.
"""

import signal
from pathlib import Path
from typing import Sequence

import redis

from peer import HOST, TIMEOUT_S, Servers, Update, find_free_ports, wait_until

SETTINGS = f"""
bind {HOST}
appendonly yes
appendfsync always
# The data only grows, so a snapshot or a rewrite of the log would free nothing.
save ""
auto-aof-rewrite-percentage 0
client-output-buffer-limit replica 0 0 0
repl-diskless-sync-delay 0
latency-tracking no
slowlog-log-slower-than -1
# I/O threads spin, which raises the CPU time per update.
io-threads 1
"""


class ValkeyConnection:
    def __init__(self, port: int) -> None:
        self._connection = redis.Connection(HOST, port)

    def append_updates(self, updates: Sequence[Update]) -> int:
        commands: list[tuple[object, ...]] = [
            (b"XADD", vessel_id, b"%d-*" % stamp, b"s", state)
            for vessel_id, stamp, state in updates]
        commands.append((b"WAITAOF", 1, 1, TIMEOUT_S * 1000))
        # One buffer, so that the server gets the batch in as few reads as possible.
        self._connection.send_packed_command([b"".join(self._connection.pack_commands(commands))])
        appended_count = sum(self._read_append_reply() for _ in updates)
        local_count, replica_count = self._connection.read_response()
        if local_count < 1 or replica_count < 1:
            raise TimeoutError(f"WAITAOF returned {local_count} local and {replica_count} replica "
                               f"syncs after {TIMEOUT_S} s")
        return appended_count

    def read_history(self, vessel_id: int) -> list[Update]:
        self._connection.send_command("XRANGE", vessel_id, "-", "+")
        return [Update(vessel_id, int(entry_id.split(b"-")[0]), fields[1])
                for entry_id, fields in self._connection.read_response()]

    def _read_append_reply(self) -> bool:
        try:
            self._connection.read_response()
        except redis.ResponseError as error:
            if "equal or smaller" not in str(error):
                raise
            return False
        return True


class ValkeyPeer:
    def __init__(self, program: Path) -> None:
        self._program = program.resolve()
        self._ports = find_free_ports()

    def start_servers(self, servers: Servers, data_directory: Path) -> None:
        for index, port in enumerate(self._ports):
            directory = data_directory / f"replica{index}"
            directory.mkdir()
            role = f"replicaof {HOST} {self._ports[0]}\n" if index > 0 else ""
            (directory / "valkey.conf").write_text(f"{SETTINGS}port {port}\n{role}")
            servers.start_process(
                [self._program, "valkey.conf"], directory / "server.log", signal.SIGKILL)
        wait_until(lambda: all(map(_is_replica_ready, self._ports[1:])), redis.ConnectionError,
                   "the Valkey replicas to synchronize")

    def open_connection(self, replica_index: int) -> ValkeyConnection:
        return ValkeyConnection(self._ports[replica_index])

    def finish_deferred_work(self) -> None:
        end_offset = _get_replication_offset(self._ports[0])
        wait_until(lambda: min(map(_get_replication_offset, self._ports)) >= end_offset,
                   redis.ConnectionError, f"the Valkey replicas to reach offset {end_offset}")


def _is_replica_ready(port: int) -> bool:
    info = redis.Redis(HOST, port).info()
    return (info["master_link_status"] == "up" and info["aof_enabled"]
            and not info["aof_rewrite_in_progress"] and not info["aof_rewrite_scheduled"])


def _get_replication_offset(port: int) -> int:
    return redis.Redis(HOST, port).info("replication")["master_repl_offset"]
