"""WebAssembly's numeric instructions and memory accesses as Python expressions.

They call the functions of subspace/wasm_runtime.py. Variables, arguments and results hold integers
as unsigned; within an expression, the reduction to that range waits until an operator needs it.
"""

import dataclasses
import enum

from wasm_module import F32, F64, I32, I64

BIT_COUNTS = {I32: 32, I64: 64}


class Form(enum.Enum):
    # Also that of each floating-point value, and of the bool from a comparison.
    UNSIGNED = enum.auto()
    SIGNED = enum.auto()
    # Any integer that is congruent to the value.
    UNREDUCED = enum.auto()


@dataclasses.dataclass(frozen=True)
class Value:
    """An expression without side effects."""

    text: str
    type: int
    form: Form = Form.UNSIGNED
    # The variables that it reads, and "memory".
    inputs: frozenset[str] = frozenset()

    @property
    def unsigned(self) -> str:
        if self.form is Form.UNSIGNED:
            return self.text
        return f"({self.text} % {1 << BIT_COUNTS[self.type]})"

    @property
    def signed(self) -> str:
        if self.form is Form.SIGNED:
            return self.text
        sign_bit = 1 << BIT_COUNTS[self.type] - 1
        return f"(({self.unsigned} ^ {sign_bit}) - {sign_bit})"


@dataclasses.dataclass(frozen=True)
class Operator:
    operand_types: tuple[int, ...]
    result_type: int
    # For str.format(), with a Value for each operand.
    template: str
    form: Form = Form.UNSIGNED

    def apply_to(self, operands: list[Value]) -> Value:
        form = self.form
        unsigned_count = sum(operand.form is Form.UNSIGNED for operand in operands)
        if unsigned_count >= _UNSIGNED_OPERAND_COUNTS.get(self.template, 3):
            form = Form.UNSIGNED
        return Value(f"({self.template.format(*operands)})", self.result_type, form,
                     frozenset().union(*(operand.inputs for operand in operands)))


_AND, _OR, _XOR = (f"{{0.text}} {symbol} {{1.text}}" for symbol in "&|^")
# With this many unsigned operands, the result needs no reduction.
_UNSIGNED_OPERAND_COUNTS = {_AND: 1, _OR: 2, _XOR: 2}


def _list_integer_comparisons(type_: int) -> list[Operator]:
    templates = ["{0.unsigned} == {1.unsigned}", "{0.unsigned} != {1.unsigned}"] + [
        f"{{0.{form}}} {symbol} {{1.{form}}}"
        for symbol in ("<", ">", "<=", ">=") for form in ("signed", "unsigned")]
    return [Operator((type_,), I32, "not {0.unsigned}"),
            *(Operator((type_, type_), I32, template) for template in templates)]


def _list_float_comparisons(type_: int) -> list[Operator]:
    return [Operator((type_, type_), I32, f"{{0.text}} {symbol} {{1.text}}")
            for symbol in ("==", "!=", "<", ">", "<=", ">=")]


def _list_integer_operators(type_: int) -> list[Operator]:
    bits = BIT_COUNTS[type_]
    count = f"({{1.text}} & {bits - 1})"
    unary = [f"{bits} - ({{0.unsigned}}).bit_length()",
             f"count_trailing_zeros({{0.text}} | {1 << bits})", "({0.unsigned}).bit_count()"]
    binary = [
        ("{0.text} + {1.text}", Form.UNREDUCED),
        ("{0.text} - {1.text}", Form.UNREDUCED),
        ("{0.text} * {1.text}", Form.UNREDUCED),
        ("divide_toward_zero({0.signed}, {1.signed})", Form.SIGNED),
        ("{0.unsigned} // {1.unsigned}", Form.UNSIGNED),
        ("compute_remainder({0.signed}, {1.signed})", Form.SIGNED),
        ("{0.unsigned} % {1.unsigned}", Form.UNSIGNED),
        (_AND, Form.UNREDUCED),
        (_OR, Form.UNREDUCED),
        (_XOR, Form.UNREDUCED),
        (f"{{0.text}} << {count}", Form.UNREDUCED),
        (f"{{0.signed}} >> {count}", Form.SIGNED),
        (f"{{0.unsigned}} >> {count}", Form.UNSIGNED),
        # The product has the operand twice in a row.
        (f"{{0.unsigned}} * {(1 << bits) + 1} >> {bits} - {count}", Form.UNREDUCED),
        (f"{{0.unsigned}} * {(1 << bits) + 1} >> {count}", Form.UNREDUCED)]
    return [*(Operator((type_,), type_, template) for template in unary),
            *(Operator((type_, type_), type_, template, form) for template, form in binary)]


def _list_float_operators(type_: int) -> list[Operator]:
    """From abs to div. The core has no min, max or copysign."""
    unary = ["abs({0.text})", "-{0.text}", "round_float(ceil, {0.text})",
             "round_float(floor, {0.text})", "round_float(trunc, {0.text})",
             "round_float(round, {0.text})", "compute_root({0.text})"]
    binary = ["{0.text} + {1.text}", "{0.text} - {1.text}", "{0.text} * {1.text}",
              "divide_floats({0.text}, {1.text})"]
    rounding = "round_to_f32({})" if type_ == F32 else "{}"
    return [*(Operator((type_,), type_, rounding.format(template)) for template in unary),
            *(Operator((type_, type_), type_, rounding.format(template)) for template in binary)]


def _list_truncations(type_: int) -> list[Operator]:
    """The compiler has put a range check before each, so none needs to trap."""
    return [Operator((source,), type_, "int({0.text})", form)
            for source in (F32, F64) for form in (Form.SIGNED, Form.UNSIGNED)]


def _make_sign_extension(type_: int, bits: int) -> Operator:
    sign_bit = 1 << bits - 1
    return Operator((type_,), type_,
                    f"({{0.text}} & {(1 << bits) - 1} ^ {sign_bit}) - {sign_bit}", Form.SIGNED)


# By opcode.
OPERATORS = {
    **dict(enumerate([
        *_list_integer_comparisons(I32), *_list_integer_comparisons(I64),
        *_list_float_comparisons(F32), *_list_float_comparisons(F64),
        *_list_integer_operators(I32), *_list_integer_operators(I64),
        *_list_float_operators(F32)], start=0x45)),
    **dict(enumerate(_list_float_operators(F64), start=0x99)),
    **dict(enumerate([
        Operator((I64,), I32, "{0.text}", Form.UNREDUCED),
        *_list_truncations(I32),
        Operator((I32,), I64, "{0.signed}", Form.SIGNED),
        Operator((I32,), I64, "{0.unsigned}"),
        *_list_truncations(I64),
        Operator((I32,), F32, "round_to_f32({0.signed})"),
        Operator((I32,), F32, "round_to_f32({0.unsigned})")], start=0xA7)),
    **dict(enumerate([
        Operator((F64,), F32, "round_to_f32({0.text})"),
        *(Operator((source,), F64, f"float({{0.{form}}})")
          for source in (I32, I64) for form in ("signed", "unsigned")),
        Operator((F32,), F64, "{0.text}"),
        Operator((F32,), I32, "unpack('I', pack('f', {0.text}))[0]"),
        Operator((F64,), I64, "unpack('Q', pack('d', {0.text}))[0]"),
        Operator((I32,), F32, "unpack('f', pack('I', {0.unsigned}))[0]"),
        Operator((I64,), F64, "unpack('d', pack('Q', {0.unsigned}))[0]"),
        _make_sign_extension(I32, 8), _make_sign_extension(I32, 16),
        *(_make_sign_extension(I64, bits) for bits in (8, 16, 32))], start=0xB6)),
}

# By opcode: the type of the value, and the struct module's format of its bytes.
LOADS = dict(enumerate([
    (I32, "I"), (I64, "Q"), (F32, "f"), (F64, "d"), *((I32, code) for code in "bBhH"),
    *((I64, code) for code in "bBhHiI")], start=0x28))
STORES = dict(enumerate([
    (I32, "I"), (I64, "Q"), (F32, "f"), (F64, "d"), *((I32, code) for code in "BH"),
    *((I64, code) for code in "BHI")], start=0x36))
