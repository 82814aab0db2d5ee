"""Copies every movement of goods from the event stream into SQLite, exactly once.

Usage: SUBSPACE_TOKEN=$(subspace token --operator) event_ledger.py ADDRESS DATABASE
"""

import asyncio
import os
import sqlite3
import sys

from subspace import Client, RequestError, messages as v1

# Ids are text, because they are unsigned 64-bit integers.
SCHEMA = """
    CREATE TABLE IF NOT EXISTS position (id INTEGER PRIMARY KEY, cursor TEXT);
    CREATE TABLE IF NOT EXISTS ledger (
        vessel_id TEXT, sequence INTEGER, good_id INTEGER, quantity_change INTEGER,
        write_kind TEXT, actor_id TEXT, real_time_ms INTEGER,
        PRIMARY KEY (vessel_id, sequence, good_id));
    INSERT OR IGNORE INTO position VALUES (1, '');
"""


def store_page(database: sqlite3.Connection, page: v1.EventPage) -> None:
    """One transaction stores the rows and the cursor, so a crash repeats or loses no row."""
    with database:
        for event in page.events:
            version = event.version
            database.executemany("INSERT INTO ledger VALUES (?, ?, ?, ?, ?, ?, ?)", [
                (str(version.vessel_id), version.sequence, change.good_id, change.quantity_change,
                 v1.WriteKind.Name(version.write_kind), str(version.actor_id), version.real_time_ms)
                for change in event.cargo_changes])
        database.execute("UPDATE position SET cursor = ?", [page.next_cursor])


async def copy_events(client: Client, database: sqlite3.Connection) -> None:
    while True:
        [cursor] = database.execute("SELECT cursor FROM position").fetchone()
        page = (await client.call_operator(v1.ReadEvents(cursor=cursor))).events
        if page.expired_count:
            print(f"{page.expired_count} events expired before they were read", file=sys.stderr)
        store_page(database, page)
        if not page.has_more:
            await asyncio.sleep(0.5)


async def main(address: str, database_path: str) -> None:
    database = sqlite3.connect(database_path)
    database.executescript(SCHEMA)
    while True:
        try:
            async with Client(address, os.environ["SUBSPACE_TOKEN"]) as client:
                await copy_events(client, database)
        except RequestError as error:
            if error.code not in (v1.UNAVAILABLE, v1.OUTCOME_UNKNOWN):
                raise
            await asyncio.sleep(1)

asyncio.run(main(*sys.argv[1:]))
