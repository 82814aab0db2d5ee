"""Reads the sections of a WebAssembly module, as the linker writes them for the client core."""

import dataclasses

I32, I64, F32, F64 = 0x7F, 0x7E, 0x7D, 0x7C
PAGE_BYTES = 65536

_HEADER = b"\0asm\1\0\0\0"
_FUNCTION_KIND, _FUNCTION_NAMES = 0, 1
_I32_CONST, _END = b"\x41", b"\x0b"


class Reader:
    """Each method raises ValueError for bytes that it cannot read."""

    def __init__(self, data: bytes) -> None:
        self._data, self._offset = data, 0

    def is_at_end(self) -> bool:
        return self._offset == len(self._data)

    def read_bytes(self, size: int) -> bytes:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._data):
            raise ValueError(f"{size} bytes at offset {start} exceed the size {len(self._data)}")
        return self._data[start:self._offset]

    def read_byte(self) -> int:
        return self.read_bytes(1)[0]

    def skip_expected(self, expected: bytes) -> None:
        if (actual := self.read_bytes(len(expected))) != expected:
            raise ValueError(f"expected the bytes {expected.hex()}, but read {actual.hex()}")

    def read_integer(self, is_signed: bool = False) -> int:
        value = shift = 0
        while True:
            byte = self.read_byte()
            value |= (byte & 0x7F) << shift
            shift += 7
            if byte < 0x80:
                return value - (1 << shift) if is_signed and byte & 0x40 else value

    def read_sized_bytes(self) -> bytes:
        return self.read_bytes(self.read_integer())

    def read_indices(self) -> range:
        """The indices of the elements of a vector, which follow."""
        return range(self.read_integer())

    def read_constant_expression(self) -> int:
        self.skip_expected(_I32_CONST)
        value = self.read_integer(is_signed=True)
        self.skip_expected(_END)
        return value & 0xFFFFFFFF

    def read_minimum_size(self) -> int:
        has_maximum, minimum = self.read_byte(), self.read_integer()
        if has_maximum:
            self.read_integer()
        return minimum


@dataclasses.dataclass(frozen=True)
class Signature:
    parameter_types: bytes
    result_types: bytes


@dataclasses.dataclass(frozen=True)
class Global:
    is_mutable: bool
    value: int


@dataclasses.dataclass
class Module:
    signatures: list[Signature] = dataclasses.field(default_factory=list)
    # The index in `signatures` of each function. The imported ones come first.
    signature_indices: list[int] = dataclasses.field(default_factory=list)
    import_count: int = 0
    # Of the functions that are not imported.
    bodies: list[bytes] = dataclasses.field(default_factory=list)
    function_names: dict[int, str] = dataclasses.field(default_factory=dict)
    exported_functions: dict[str, int] = dataclasses.field(default_factory=dict)
    globals: list[Global] = dataclasses.field(default_factory=list)
    # From table index to function index.
    table: dict[int, int] = dataclasses.field(default_factory=dict)
    page_count: int = 0
    data_by_address: dict[int, bytes] = dataclasses.field(default_factory=dict)

    def get_signature(self, function_index: int) -> Signature:
        return self.signatures[self.signature_indices[function_index]]


def read_module(data: bytes) -> Module:
    """Raises ValueError if `data` is malformed, or has a section that is not supported."""
    module, reader = Module(), Reader(data)
    reader.skip_expected(_HEADER)
    while not reader.is_at_end():
        section_id, section = reader.read_byte(), Reader(reader.read_sized_bytes())
        if section_id != 0:
            for _ in section.read_indices():
                _read_entry(section_id, section, module)
        elif section.read_sized_bytes() == b"name":
            _read_function_names(section, module)
    return module


def _read_entry(section_id: int, reader: Reader, module: Module) -> None:
    match section_id:
        case 1:
            reader.skip_expected(b"\x60")
            module.signatures.append(
                Signature(reader.read_sized_bytes(), reader.read_sized_bytes()))
        case 2:
            reader.read_sized_bytes()
            module.function_names[module.import_count] = reader.read_sized_bytes().decode()
            reader.skip_expected(bytes([_FUNCTION_KIND]))
            module.signature_indices.append(reader.read_integer())
            module.import_count += 1
        case 3:
            module.signature_indices.append(reader.read_integer())
        case 4:
            reader.skip_expected(b"\x70")
            reader.read_minimum_size()
        case 5:
            module.page_count = reader.read_minimum_size()
        case 6:
            reader.skip_expected(bytes([I32]))
            module.globals.append(
                Global(reader.read_byte() != 0, reader.read_constant_expression()))
        case 7:
            name, kind, index = reader.read_sized_bytes(), reader.read_byte(), reader.read_integer()
            if kind == _FUNCTION_KIND:
                module.exported_functions[name.decode()] = index
        case 9:
            reader.skip_expected(b"\0")
            first_index = reader.read_constant_expression()
            for index in reader.read_indices():
                module.table[first_index + index] = reader.read_integer()
        case 10:
            module.bodies.append(reader.read_sized_bytes())
        case 11:
            reader.skip_expected(b"\0")
            address = reader.read_constant_expression()
            module.data_by_address[address] = reader.read_sized_bytes()
        case _:
            raise ValueError(f"section id {section_id} is not supported")


def _read_function_names(reader: Reader, module: Module) -> None:
    while not reader.is_at_end():
        kind, names = reader.read_byte(), Reader(reader.read_sized_bytes())
        for _ in names.read_indices() if kind == _FUNCTION_NAMES else ():
            index = names.read_integer()
            module.function_names[index] = names.read_sized_bytes().decode()
