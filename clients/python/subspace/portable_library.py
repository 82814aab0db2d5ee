"""The client core as Python code, for the platforms that have no native library.

All clients of a process share its memory, so one lock covers each call.
"""

import contextlib
import operator
import sys
import threading
from collections import deque
from collections.abc import Iterator
from typing import Any

from .translated_core import exports, linear_memory

if sys.byteorder != "little":
    raise ImportError(f"subspace needs a little-endian platform; sys.byteorder is {sys.byteorder}")

_SIGNED_RESULT_NAMES = {"issue_stamp"}
_UINT64_COUNT = 1 << 64

_lock = threading.RLock()
_is_running = False
_unused_clients: deque[int] = deque()
exports["_initialize"]()


@contextlib.contextmanager
def _enter_core() -> Iterator[None]:
    global _is_running
    with _lock:
        if _is_running:
            raise RuntimeError("an exception or a signal handler has interrupted the client core")
        # After an exception it stays set, because the memory is then inconsistent.
        _is_running = True
        while _unused_clients:
            exports["subspace_destroy"](_unused_clients.popleft())
        yield
        _is_running = False


def _copy_to_memory(data: bytes) -> int:
    address = exports["malloc"](len(data))
    linear_memory.data[address:address + len(data)] = data
    return address


def _copy_from_memory(address: int, size: int) -> bytes:
    return bytes(linear_memory.data[address:address + size])


def call_function(name: str, *arguments: Any) -> int:
    """Calls subspace_`name`(). An argument of type bytes is passed as a pointer."""
    function = exports["subspace_" + name]
    # Checked before the call, so that a TypeError leaves the core usable.
    values = [each if isinstance(each, bytes | float) else operator.index(each) % _UINT64_COUNT
              for each in arguments]
    with _enter_core():
        addresses = {index: _copy_to_memory(value)
                     for index, value in enumerate(values) if isinstance(value, bytes)}
        result = function(*(addresses.get(index, value) for index, value in enumerate(values)))
        for address in addresses.values():
            exports["free"](address)
    if name in _SIGNED_RESULT_NAMES and result >= _UINT64_COUNT // 2:
        return result - _UINT64_COUNT
    return result


def copy_result(client: int, size: int) -> bytes:
    with _enter_core():
        return _copy_from_memory(exports["subspace_get_result"](client), size)


def destroy_client(client: int) -> None:
    """It waits for the next call, because a finalizer can run in the middle of one."""
    _unused_clients.append(client)


def query_orbit(query: bytes, capacity: int) -> tuple[int, bytes]:
    """Returns the size of the result, and the buffer of `capacity` bytes."""
    with _enter_core():
        address = _copy_to_memory(query + bytes(capacity))
        size = exports["subspace_query_orbit"](address, len(query), address + len(query), capacity)
        buffer = _copy_from_memory(address + len(query), capacity)
        exports["free"](address)
    return size, buffer
