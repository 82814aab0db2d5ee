"""What the output of clients/generators/wasm_to_python.py imports."""

import math
from collections.abc import Callable
from math import ceil, floor, trunc
from struct import Struct, pack, unpack
from typing import NoReturn

__all__ = [
    "LinearMemory", "ceil", "compute_remainder", "compute_root", "count_trailing_zeros",
    "divide_floats", "divide_toward_zero", "floor", "pack", "report_failed_check", "round_float",
    "round_to_f32", "trunc", "unpack"]

_PAGE_BYTES = 65536
# Formats of the struct module, other than the "B" of the bytearray itself.
_VIEW_CODES = "bhHiIQfd"


class LinearMemory:
    """Defines three variables in `namespace` for each format, such as "I".

    mI is the memory as an array of that type, and load_I and store_I access any address.
    """

    def __init__(self, namespace: dict[str, object]) -> None:
        self.data = bytearray()
        self._namespace = namespace
        self._views: list[memoryview] = []
        namespace["mB"] = self.data
        for code in _VIEW_CODES:
            layout = Struct("<" + code)
            namespace |= {f"load_{code}": layout.unpack_from, f"store_{code}": layout.pack_into}

    def grow_memory(self, page_count: int) -> int:
        """Returns the previous number of pages."""
        previous_count = len(self.data) // _PAGE_BYTES
        for view in self._views:
            view.release()
        self.data += bytes(page_count * _PAGE_BYTES)
        self._views = [memoryview(self.data).cast(code) for code in _VIEW_CODES]
        self._namespace |= {f"m{view.format}": view for view in self._views}
        return previous_count

    def copy_memory(self, destination: int, source: int, size: int) -> int:
        self.data[destination:destination + size] = self.data[source:source + size]
        return destination

    def fill_memory(self, destination: int, value: int, size: int) -> int:
        self.data[destination:destination + size] = bytes((value & 0xFF,)) * size
        return destination


def report_failed_check(*_: object) -> NoReturn:
    """Replaces each import. The core calls them only to print a failed check."""
    raise RuntimeError("a check of the client core failed")


def count_trailing_zeros(value: int) -> int:
    return (value & -value).bit_length() - 1


def divide_toward_zero(dividend: int, divisor: int) -> int:
    return dividend // divisor if (dividend < 0) == (divisor < 0) else -(-dividend // divisor)


def compute_remainder(dividend: int, divisor: int) -> int:
    return dividend - divisor * divide_toward_zero(dividend, divisor)


def divide_floats(dividend: float, divisor: float) -> float:
    return dividend / divisor if divisor else dividend * math.copysign(math.inf, divisor)


def compute_root(value: float) -> float:
    return math.nan if value < 0 else math.sqrt(value)


def round_float(round_to_integer: Callable[[float], int], value: float) -> float:
    return math.copysign(round_to_integer(value), value) if math.isfinite(value) else value


def round_to_f32(value: float) -> float:
    try:
        return unpack("<f", pack("<f", value))[0]
    except OverflowError:
        return math.copysign(math.inf, value)
