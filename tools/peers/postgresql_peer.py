"""PostgreSQL: one prepared statement with binary arrays per batch, and quorum commit."""

import os
import shutil
import signal
import subprocess
from pathlib import Path
from typing import Any, Sequence

import psycopg

from peer import HOST, REPLICA_COUNT, Servers, Update, find_free_ports, wait_until

SETTINGS = f"""
listen_addresses = '{HOST}'
unix_socket_directories = ''
synchronous_standby_names = 'ANY 1 (*)'
synchronous_commit = on
wal_sync_method = fdatasync
shared_buffers = 4GB
wal_buffers = 64MB
# The run has one checkpoint, at its end, so it writes no full-page images.
checkpoint_timeout = 1h
min_wal_size = 1GB
max_wal_size = 64GB
wal_keep_size = 64GB
wal_init_zero = off
# No row is ever updated or deleted.
autovacuum = off
# Keep one plan, an index probe per update, although the table is empty when it is made.
plan_cache_mode = force_generic_plan
enable_seqscan = off
enable_bitmapscan = off
enable_hashjoin = off
enable_mergejoin = off
enable_material = off
jit = off
"""

SCHEMA = """
CREATE TABLE versions (vessel_id bigint NOT NULL, stamp bigint NOT NULL, state bytea NOT NULL);
CREATE INDEX ON versions (vessel_id, stamp)
"""

# A vessel has one writer, so the check needs neither a lock nor a table of heads.
APPEND_STATEMENT = """
INSERT INTO versions
SELECT * FROM unnest(%b::bigint[], %b::bigint[], %b::bytea[]) AS batch (vessel_id, stamp, state)
WHERE NOT EXISTS (SELECT FROM versions WHERE vessel_id = batch.vessel_id AND stamp > batch.stamp)
"""


class PostgresqlConnection:
    def __init__(self, port: int) -> None:
        self._connection = psycopg.connect(
            host=HOST, port=port, user="postgres", autocommit=True, sslmode="disable")

    def append_updates(self, updates: Sequence[Update]) -> int:
        columns = [list(column) for column in zip(*updates)]
        return self._connection.execute(APPEND_STATEMENT, columns, prepare=True).rowcount

    def read_history(self, vessel_id: int) -> list[Update]:
        rows = self._connection.execute(
            "SELECT * FROM versions WHERE vessel_id = %s", [vessel_id], binary=True)
        return [Update(*row) for row in rows]

    def execute_statement(self, statement: str) -> None:
        self._connection.execute(statement)

    def query_value(self, query: str, *parameters: str) -> Any:
        return self._connection.execute(query, parameters).fetchall()[0][0]


class PostgresqlPeer:
    def __init__(self, program_directory: Path) -> None:
        self._program_directory = program_directory
        self._ports = find_free_ports()
        # PostgreSQL refuses to run as root.
        self._user = "postgres" if os.geteuid() == 0 else None

    def start_servers(self, servers: Servers, data_directory: Path) -> None:
        if self._user:
            shutil.chown(data_directory, self._user)
        directories = [data_directory / f"replica{index}" for index in range(REPLICA_COUNT)]

        def run_command(*command: str | Path) -> None:
            subprocess.run(command, check=True, user=self._user, cwd=data_directory,
                           stdout=subprocess.DEVNULL)

        run_command(self._program_directory / "initdb", "--auth=trust", "--username=postgres",
                    "--no-locale", "--encoding=UTF8", "--wal-segsize=64", directories[0])
        (directories[0] / "postgresql.conf").write_text(
            f"{SETTINGS}primary_conninfo = 'host={HOST} port={self._ports[0]} user=postgres'\n")
        for directory in directories[1:]:
            run_command("cp", "-a", directories[0], directory)
            run_command("touch", directory / "standby.signal")
        for directory, port in zip(directories, self._ports):
            servers.start_process(
                [self._program_directory / "postgres", "-D", directory, "-p", str(port)],
                directory.with_suffix(".log"), signal.SIGQUIT, self._user)
        self._wait_for_standbys("state = 'streaming'")
        self.open_connection(0).execute_statement(SCHEMA)

    def open_connection(self, replica_index: int) -> PostgresqlConnection:
        return PostgresqlConnection(self._ports[replica_index])

    def finish_deferred_work(self) -> None:
        primary = self.open_connection(0)
        primary.execute_statement("CHECKPOINT")
        self._wait_for_standbys(
            "replay_lsn >= %s::pg_lsn", primary.query_value("SELECT pg_current_wal_lsn()::text"))
        for replica_index in range(1, REPLICA_COUNT):
            self.open_connection(replica_index).execute_statement("CHECKPOINT")

    def _wait_for_standbys(self, condition: str, *parameters: str) -> None:
        query = f"SELECT count(*) FROM pg_stat_replication WHERE {condition}"
        wait_until(
            lambda: self.open_connection(0).query_value(query, *parameters) == REPLICA_COUNT - 1,
            psycopg.OperationalError, f"PostgreSQL standbys with {condition}")
