"""Translates one WebAssembly function to Python.

Python has no goto and nests at most 20 loops. So the body becomes a list of segments, each starting
at a branch target, inside one loop. A branch sets `label`, and a binary search finds its segment.
"""

import dataclasses
import math
import struct

from wasm_expressions import BIT_COUNTS, LOADS, OPERATORS, STORES, Form, Value
from wasm_module import F32, F64, I32, I64, PAGE_BYTES, Module, Reader, Signature

_MEMORY = "memory"
_EMPTY_BLOCK_TYPE = 0x40


@dataclasses.dataclass(eq=False)
class _Label:
    stack_height: int
    # None for a loop, whose branches carry no value.
    result_type: int | None
    is_loop: bool = False
    is_used: bool = False
    segment_index: int = 0


@dataclasses.dataclass(frozen=True)
class _Branch:
    """Goes to labels[selector], or to the only label."""

    labels: list[_Label]
    condition: str | None = None
    selector: str | None = None

    def format_line(self) -> str:
        *indices, default = [label.segment_index for label in self.labels]
        target = (f"{tuple(indices)}[{self.selector}] if {self.selector} < {len(indices)} else "
                  if indices else "")
        prefix = f"if {self.condition}: " if self.condition else ""
        return f"{prefix}label = {target}{default}; continue"


class FunctionTranslator:
    def __init__(self, module: Module, function_index: int) -> None:
        self._module, self._index = module, function_index
        self._signature = module.get_signature(function_index)
        self._reader = Reader(module.bodies[function_index - module.import_count])
        self._local_types = list(self._signature.parameter_types)
        self._stack: list[Value] = []
        self._open_labels: list[_Label] = []
        self._statements: list[str | _Branch | _Label] = []
        self._assigned_globals: set[str] = set()

    def translate_function(self) -> list[str]:
        parameter_count = len(self._local_types)
        for _ in self._reader.read_indices():
            self._local_types += self._reader.read_integer() * [self._reader.read_byte()]
        self._open_labels.append(_Label(0, next(iter(self._signature.result_types), None)))
        while self._open_labels:
            self._translate_instruction(self._reader.read_byte())
        self._emit_return()
        names = [f"l{index}" for index in range(len(self._local_types))]
        lines = [f"global {name}" for name in sorted(self._assigned_globals)]
        for zero, types in (("0", (I32, I64)), ("0.0", (F32, F64))):
            variables = list(zip(names, self._local_types))[parameter_count:]
            if targets := [name for name, type_ in variables if type_ in types]:
                lines.append(" = ".join([*targets, zero]))
        return [f"def f{self._index}({', '.join(names[:parameter_count])}):",
                *_indent_lines(lines + self._format_statements())]

    def _format_statements(self) -> list[str]:
        segments: list[list[str | _Branch]] = [[]]
        for statement in self._statements:
            if not isinstance(statement, _Label):
                segments[-1].append(statement)
            elif statement.is_used:
                if segments[-1]:
                    segments.append([])
                statement.segment_index = len(segments) - 1
        lines = _format_search([[each if isinstance(each, str) else each.format_line()
                                 for each in segment] for segment in segments], 0)
        if not any(isinstance(statement, _Branch) for statement in self._statements):
            return lines
        return ["label = 0", "while True:", *_indent_lines(lines)]

    def _translate_instruction(self, opcode: int) -> None:
        reader = self._reader
        if operator := OPERATORS.get(opcode):
            self._stack.append(operator.apply_to(self._pop_values(len(operator.operand_types))))
        elif opcode in LOADS:
            self._translate_load(*LOADS[opcode])
        elif opcode in STORES:
            self._translate_store(*STORES[opcode])
        elif opcode <= 0x11:
            self._translate_control(opcode)
        elif opcode == 0x1A:
            self._stack.pop()
        elif opcode == 0x1B:
            first, second, condition = self._pop_values(3)
            self._stack.append(Value(
                f"({first.text} if {condition.unsigned} else {second.text})", first.type,
                first.form if first.form is second.form else Form.UNREDUCED,
                first.inputs | second.inputs | condition.inputs))
        elif 0x20 <= opcode <= 0x24:
            self._translate_variable(opcode, reader.read_integer())
        elif opcode == 0x3F:
            reader.skip_expected(b"\0")
            self._stack.append(
                Value(f"(len(mB) // {PAGE_BYTES})", I32, inputs=frozenset({_MEMORY})))
        elif opcode == 0x40:
            reader.skip_expected(b"\0")
            self._emit_call("grow_memory", Signature(bytes([I32]), bytes([I32])))
        elif opcode in (0x41, 0x42):
            value = reader.read_integer(is_signed=True)
            self._stack.append(Value(str(value) if value >= 0 else f"({value})",
                                     I32 if opcode == 0x41 else I64,
                                     Form.UNSIGNED if value >= 0 else Form.SIGNED))
        elif opcode in (0x43, 0x44):
            layout, type_ = ("<f", F32) if opcode == 0x43 else ("<d", F64)
            (number,) = struct.unpack(layout, reader.read_bytes(struct.calcsize(layout)))
            self._stack.append(
                Value(f"({number!r})" if math.isfinite(number) else f"float('{number}')", type_))
        else:
            raise ValueError(f"opcode {opcode:#x} in function {self._index} is not supported")

    def _translate_control(self, opcode: int) -> None:
        reader = self._reader
        match opcode:
            case 0x00:
                self._statements.append("raise RuntimeError('a check of the client core failed')")
                self._end_reachable_code()
            case 0x02 | 0x03:
                self._open_block(reader.read_byte(), is_loop=opcode == 0x03)
            case 0x0B:
                self._close_block()
            case 0x0C:
                self._emit_branch([reader.read_integer()])
                self._end_reachable_code()
            case 0x0D:
                self._emit_branch([reader.read_integer()], condition=self._stack.pop().unsigned)
            case 0x0E:
                depths = [reader.read_integer() for _ in range(reader.read_integer() + 1)]
                self._emit_branch(depths, selector=self._stack.pop().unsigned)
                self._end_reachable_code()
            case 0x0F:
                self._emit_return()
                self._end_reachable_code()
            case 0x10:
                index = reader.read_integer()
                self._emit_call(f"f{index}", self._module.get_signature(index))
            case 0x11:
                signature = self._module.signatures[reader.read_integer()]
                reader.read_integer()
                self._emit_call(f"table[{self._stack.pop().unsigned}]", signature)
            case _:
                raise ValueError(f"opcode {opcode:#x} in function {self._index} is not supported")

    def _open_block(self, block_type: int, is_loop: bool) -> None:
        for index in range(len(self._stack)):
            self._spill_value(index)
        result_type = None if block_type == _EMPTY_BLOCK_TYPE else block_type
        self._open_labels.append(_Label(len(self._stack), result_type, is_loop))
        if is_loop:
            self._statements.append(self._open_labels[-1])

    def _close_block(self) -> None:
        label = self._open_labels.pop()
        del self._stack[label.stack_height + (label.result_type is not None):]
        if not label.is_loop:
            self._statements.append(label)

    def _end_reachable_code(self) -> None:
        """The compiler follows it only with `unreachable` and `end`, which may need a result."""
        label = self._open_labels[-1]
        self._stack[label.stack_height:] = [Value("0", label.result_type or I32)]

    def _emit_branch(
        self, depths: list[int], condition: str | None = None, selector: str | None = None
    ) -> None:
        labels = [self._open_labels[-1 - depth] for depth in depths]
        for label in labels:
            if label.result_type is not None and not label.is_loop:
                raise ValueError(f"a branch in function {self._index} carries a value")
            label.is_used = True
        self._statements.append(_Branch(labels, condition, selector))

    def _emit_return(self) -> None:
        result = self._stack.pop().unsigned if self._signature.result_types else ""
        self._statements.append(f"return {result}")

    def _emit_call(self, function: str, signature: Signature) -> None:
        arguments = self._pop_values(len(signature.parameter_types))
        call = f"{function}({', '.join(argument.unsigned for argument in arguments)})"
        self._spill_readers(_MEMORY)
        if not signature.result_types:
            self._statements.append(call)
            return
        name = f"s{len(self._stack)}"
        self._emit_assignment(name, call)
        self._stack.append(_make_variable(name, signature.result_types[0]))

    def _translate_variable(self, opcode: int, index: int) -> None:
        if opcode == 0x23:
            variable = self._module.globals[index]
            # Like the memory, a global can change in any call.
            self._stack.append(Value(f"g{index}", I32, inputs=frozenset({f"g{index}", _MEMORY}))
                               if variable.is_mutable else Value(str(variable.value), I32))
        elif opcode == 0x24:
            self._assigned_globals.add(f"g{index}")
            self._emit_assignment(f"g{index}", self._stack.pop().unsigned)
        else:
            if opcode != 0x20:
                self._emit_assignment(f"l{index}", self._stack.pop().unsigned)
            if opcode != 0x21:
                self._stack.append(_make_variable(f"l{index}", self._local_types[index]))

    def _read_access(self, code: str, base: Value) -> tuple[str, str | None]:
        """Returns the address, and its element of a view if the compiler states it as aligned."""
        alignment_shift, offset = self._reader.read_integer(), self._reader.read_integer()
        address = f"{base.unsigned} + {offset}" if offset else base.unsigned
        if 1 << alignment_shift < struct.calcsize(code):
            return address, None
        index = f"{address} >> {alignment_shift}" if alignment_shift else address
        return address, f"m{code}[{index}]"

    def _translate_load(self, type_: int, code: str) -> None:
        base = self._stack.pop()
        address, element = self._read_access(code, base)
        self._stack.append(Value(element or f"load_{code}(mB, {address})[0]", type_,
                                 Form.SIGNED if code in "bhi" else Form.UNSIGNED,
                                 base.inputs | {_MEMORY}))

    def _translate_store(self, type_: int, code: str) -> None:
        base, value = self._pop_values(2)
        address, element = self._read_access(code, base)
        bit_count = 8 * struct.calcsize(code)
        is_narrow = bit_count < BIT_COUNTS.get(type_, 0)
        text = f"{value.text} & {(1 << bit_count) - 1}" if is_narrow else value.unsigned
        self._spill_readers(_MEMORY)
        self._statements.append(
            f"{element} = {text}" if element else f"store_{code}(mB, {address}, {text})")

    def _emit_assignment(self, name: str, text: str) -> None:
        self._spill_readers(name)
        self._statements.append(f"{name} = {text}")

    def _spill_readers(self, name: str) -> None:
        """Evaluates the expressions on the stack that a change of `name` would affect.

        It includes those below them. Each reads no stack variable with a lower index than its own,
        so this order overwrites none that is still needed.
        """
        indices = [index for index, value in enumerate(self._stack) if name in value.inputs]
        for index in range(max(indices, default=-1) + 1):
            if self._stack[index].inputs:
                self._spill_value(index)

    def _spill_value(self, index: int) -> None:
        value, name = self._stack[index], f"s{index}"
        if value.text != name:
            self._statements.append(f"{name} = {value.unsigned}")
            self._stack[index] = _make_variable(name, value.type)

    def _pop_values(self, count: int) -> list[Value]:
        return [self._stack.pop() for _ in range(count)][::-1]


def _make_variable(name: str, type_: int) -> Value:
    return Value(name, type_, inputs=frozenset({name}))


def _indent_lines(lines: list[str]) -> list[str]:
    return [" " + line for line in lines]


def _format_search(segments: list[list[str]], first_index: int) -> list[str]:
    """A segment falls through to the next, because `label` is below that one's index too."""
    if len(segments) == 1:
        return segments[0]
    middle = len(segments) // 2
    return [f"if label < {first_index + middle}:",
            *_indent_lines(_format_search(segments[:middle], first_index)),
            *_format_search(segments[middle:], first_index + middle)]
