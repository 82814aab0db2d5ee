"""The client core's C ABI. clients/core/subspace_core.h describes each function."""

import ctypes
import sys
import threading
import time
import weakref
from ctypes import c_char_p, c_double, c_int64, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from .core import core_pb2

VISIBLE, TRACKED = 0, 1

_LIBRARY_NAME = "subspace_core.dll" if sys.platform == "win32" else "libsubspace_core.so"
_ORBIT_RESULT_CAPACITY = 1024
_BYTES = (c_char_p, c_uint32)
_CLIENT = c_void_p
# The result type, and then the parameter types.
_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "create": (_CLIENT, *_BYTES, c_double),
    "close": (None, _CLIENT),
    "destroy": (None, _CLIENT),
    "get_result": (c_void_p, _CLIENT),
    "poll": (c_uint32, _CLIENT, c_double),
    "report_open": (None, _CLIENT, c_uint32),
    "report_progress": (None, _CLIENT, c_uint32),
    "report_close": (None, _CLIENT, c_uint32, *_BYTES, c_double),
    "receive": (None, _CLIENT, c_uint32, *_BYTES, c_double),
    "send": (None, _CLIENT, c_uint32, *_BYTES, c_double),
    "provide_token": (None, _CLIENT, *_BYTES, c_double),
    "issue_stamp": (c_int64, _CLIENT, c_double),
    "get_state": (c_uint32, _CLIENT, c_double),
    "find_vessel_in": (c_uint32, _CLIENT, c_uint32, c_uint64),
    "list_vessels": (c_uint32, _CLIENT, c_uint32),
    "list_nearest_first": (c_uint32, _CLIENT, c_int64),
    "fetch_definitions": (None, _CLIENT, c_double),
    "find_definition": (c_uint32, _CLIENT, c_uint64),
    "locate_vessels": (c_uint32, _CLIENT, c_int64),
    "locate_vessel": (c_uint32, _CLIENT, c_uint64, c_int64),
    "query_orbit": (c_uint32, *_BYTES, *_BYTES),
}


def _load_library() -> ctypes.CDLL:
    library = ctypes.CDLL(str(Path(__file__).with_name(_LIBRARY_NAME)))
    for name, (result_type, *parameter_types) in _SIGNATURES.items():
        function = getattr(library, f"subspace_{name}")
        function.restype, function.argtypes = result_type, parameter_types
    return library


_library = _load_library()


def get_time_ms() -> float:
    """The `now_ms` of the core's functions."""
    # On Windows, time.monotonic() has steps of 16 ms, which would make stamps premature.
    return time.perf_counter() * 1000


class Core:
    """One SubspaceClient. A lock keeps it intact if another thread reads the view or the clock."""

    def __init__(self, options: core_pb2.Options) -> None:
        data = options.SerializeToString()
        self.lock = threading.RLock()
        self._client = _library.subspace_create(data, len(data), get_time_ms())
        # A daemon thread may still use the client while the interpreter exits.
        weakref.finalize(self, _library.subspace_destroy, self._client).atexit = False

    def call_function(self, name: str, *arguments: object) -> int:
        """Calls subspace_`name`(), with the client as its first argument."""
        with self.lock:
            return getattr(_library, "subspace_" + name)(self._client, *arguments)

    def read_result(self, name: str, *arguments: object) -> bytes:
        """The same for a function that returns the size of a result."""
        with self.lock:
            size = self.call_function(name, *arguments)
            return ctypes.string_at(_library.subspace_get_result(self._client), size)

    def get_state(self) -> core_pb2.ClientState:
        return core_pb2.ClientState.FromString(self.read_result("get_state", get_time_ms()))


def query_orbit(query: bytes, capacity: int = _ORBIT_RESULT_CAPACITY) -> core_pb2.OrbitResult:
    """`query` is an encoded OrbitQuery. Raises ValueError if it is invalid."""
    buffer = ctypes.create_string_buffer(capacity)
    size = _library.subspace_query_orbit(query, len(query), buffer, capacity)
    if size > capacity:
        return query_orbit(query, size)
    result = core_pb2.OrbitResult.FromString(buffer.raw[:size])
    if result.HasField("error"):
        raise ValueError(result.error.message)
    return result
