"""The client core as a native library. portable_library.py has the same functions."""

import ctypes
import sys
from ctypes import c_char_p, c_double, c_int64, c_uint32, c_uint64, c_void_p
from pathlib import Path
from typing import Any

_LIBRARY_NAME = "subspace_core.dll" if sys.platform == "win32" else "libsubspace_core.so"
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


def _load_functions() -> dict[str, Any]:
    library = ctypes.CDLL(str(Path(__file__).with_name(_LIBRARY_NAME)))
    functions = {name: getattr(library, f"subspace_{name}") for name in _SIGNATURES}
    for name, (result_type, *parameter_types) in _SIGNATURES.items():
        functions[name].restype, functions[name].argtypes = result_type, parameter_types
    return functions


_functions = _load_functions()


def call_function(name: str, *arguments: Any) -> int:
    """Calls subspace_`name`(). An argument of type bytes is passed as a pointer."""
    return _functions[name](*arguments)


def copy_result(client: int, size: int) -> bytes:
    return ctypes.string_at(_functions["get_result"](client), size)


def destroy_client(client: int) -> None:
    _functions["destroy"](client)


def query_orbit(query: bytes, capacity: int) -> tuple[int, bytes]:
    """Returns the size of the result, and the buffer of `capacity` bytes."""
    buffer = ctypes.create_string_buffer(capacity)
    return _functions["query_orbit"](query, len(query), buffer, capacity), buffer.raw
