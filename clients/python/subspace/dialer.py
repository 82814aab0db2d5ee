"""Opens TCP connections, also while the name server is slow or fails."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any

# A connection waits this long for a current result, if it has an earlier one.
_MAX_REFRESH_WAIT_S = 0.1
# If a name has several records, the next is tried in parallel after this long without an answer.
_NEXT_RECORD_DELAY_S = 0.25

# An element of the result of socket.getaddrinfo().
_Record = Any
_running_lookups: dict[tuple[str, int], Future[list[_Record]]] = {}
_last_records: dict[tuple[str, int], list[_Record]] = {}


def _start_lookup(address: tuple[str, int]) -> Future[list[_Record]]:
    """The lookup goes on if its callers give up, so their next attempt has its result."""
    lookup: Future[list[_Record]] = Future()
    lookup.set_running_or_notify_cancel()

    def resolve_address() -> None:
        try:
            _last_records[address] = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
            failure = None
        except (OSError, UnicodeError) as error:
            failure = OSError(f"cannot resolve host {address[0]!r}: {error}")
        del _running_lookups[address]
        if address in _last_records:
            lookup.set_result(_last_records[address])
        else:
            lookup.set_exception(failure)

    if (running_lookup := _running_lookups.setdefault(address, lookup)) is lookup:
        threading.Thread(target=resolve_address, daemon=True).start()
    return running_lookup


async def _get_records(address: tuple[str, int]) -> list[_Record]:
    timeout_s = _MAX_REFRESH_WAIT_S if address in _last_records else None
    try:
        return await asyncio.wait_for(asyncio.wrap_future(_start_lookup(address)), timeout_s)
    except asyncio.TimeoutError:
        return _last_records[address]


async def _connect_record(record: _Record) -> socket.socket:
    connection = socket.socket(*record[:3])
    try:
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, record[4])
    except BaseException:
        connection.close()
        raise
    return connection


async def open_socket(host: str, port: int) -> socket.socket:
    """Returns the first connection that succeeds, or raises the last OSError."""
    records = list(await _get_records((host, port)))
    attempts: set[asyncio.Task[socket.socket]] = set()
    try:
        while True:
            if records:
                attempts.add(asyncio.create_task(_connect_record(records.pop(0))))
            finished, _ = await asyncio.wait(
                attempts, timeout=_NEXT_RECORD_DELAY_S if records else None,
                return_when=asyncio.FIRST_COMPLETED)
            for attempt in finished:
                attempts.remove(attempt)
                if attempt.exception() is None or not (attempts or records):
                    return attempt.result()
    finally:
        for attempt in attempts:
            if not attempt.cancel() and attempt.exception() is None:
                attempt.result().close()
