"""The client core's C ABI. clients/core/subspace_core.h describes each function."""

import importlib.util
import threading
import time
import weakref

from .core import core_pb2

# Only the wheel for any platform has this module, in place of the shared library.
if importlib.util.find_spec("subspace.translated_core"):
    from . import portable_library as _library
else:
    from . import shared_library as _library  # type: ignore[no-redef]

VISIBLE, TRACKED = 0, 1

_ORBIT_RESULT_CAPACITY = 1024


def get_time_ms() -> float:
    """The `now_ms` of the core's functions."""
    # On Windows, time.monotonic() has steps of 16 ms, which would make stamps premature.
    return time.perf_counter() * 1000


class Core:
    """One SubspaceClient. A lock keeps it intact if another thread reads the view or the clock."""

    def __init__(self, options: core_pb2.Options) -> None:
        data = options.SerializeToString()
        self.lock = threading.RLock()
        self._client = _library.call_function("create", data, len(data), get_time_ms())
        # A daemon thread may still use the client while the interpreter exits.
        weakref.finalize(self, _library.destroy_client, self._client).atexit = False

    def call_function(self, name: str, *arguments: object) -> int:
        """Calls subspace_`name`(), with the client as its first argument."""
        with self.lock:
            return _library.call_function(name, self._client, *arguments)

    def read_result(self, name: str, *arguments: object) -> bytes:
        """The same for a function that returns the size of a result."""
        with self.lock:
            size = _library.call_function(name, self._client, *arguments)
            return _library.copy_result(self._client, size)

    def get_state(self) -> core_pb2.ClientState:
        return core_pb2.ClientState.FromString(self.read_result("get_state", get_time_ms()))


def query_orbit(query: bytes, capacity: int = _ORBIT_RESULT_CAPACITY) -> core_pb2.OrbitResult:
    """`query` is an encoded OrbitQuery. Raises ValueError if it is invalid."""
    size, buffer = _library.query_orbit(query, capacity)
    if size > capacity:
        return query_orbit(query, size)
    result = core_pb2.OrbitResult.FromString(buffer[:size])
    if result.HasField("error"):
        raise ValueError(result.error.message)
    return result
