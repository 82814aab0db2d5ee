"""The translation of WebAssembly to Python, and what the portable wheel adds around it."""

import itertools
import json
import math
import random
import struct
import subprocess
import sys

import pytest

from benchmark_decoding import encode_varint
from sdks import BUILD_ROOT, PORTABLE_PYTHON_DIRECTORY, WITH_TOOLS
from wasm_expressions import BIT_COUNTS, OPERATORS
from wasm_module import F32, F64, I32, I64, read_module
from wasm_to_python import translate_module

FORMATS = {I32: "I", I64: "Q", F32: "f", F64: "d"}
# Opcodes by type.
SUBTRACT = {I32: 0x6B, I64: 0x7D}
SHIFT_SIGNED = {I32: 0x75, I64: 0x87}
CONSTANT = {I32: 0x41, I64: 0x42}
LOAD = {I32: 0x28, I64: 0x29, F32: 0x2A, F64: 0x2B}
STORE = {I32: 0x36, I64: 0x37, F32: 0x38, F64: 0x39}
RESULT_ADDRESS = 16
# Reads [function index, operand bytes] for each case, and prints the result's bytes, or null.
NODE_SCRIPT = """
    const [wasm, cases] = JSON.parse(require("fs").readFileSync(0));
    const { exports } = new WebAssembly.Instance(new WebAssembly.Module(Buffer.from(wasm, "hex")));
    const memory = Buffer.from(exports.memory.buffer);
    console.log(JSON.stringify(cases.map(([name, operands]) => {
      memory.write(operands, "hex");
      try { exports[name](); } catch { return null; }
      return memory.toString("hex", 16, 24);
    })));
"""


def encode_vector(elements):
    return encode_varint(len(elements)) + b"".join(elements)


def encode_sized(data):
    return encode_varint(len(data)) + data


def encode_module(bodies):
    """Each body becomes an exported function without parameters, named after its index."""
    exports = [encode_sized(str(index).encode()) + b"\0" + encode_varint(index)
               for index in range(len(bodies))]
    sections = {1: [b"\x60\0\0"], 3: len(bodies) * [b"\0"], 5: [b"\0\1"],
                7: [*exports, encode_sized(b"memory") + b"\2\0"],
                10: [encode_sized(b"\0" + body + b"\x0b") for body in bodies]}
    return b"\0asm\1\0\0\0" + b"".join(
        bytes([section_id]) + encode_sized(encode_vector(entries))
        for section_id, entries in sections.items())


def encode_operand(type_, index, form):
    """Loads the operand, and turns an integer into the unsigned, signed or unreduced form."""
    load = bytes([CONSTANT[I32], 8 * index, LOAD[type_], 2, 0])
    if type_ not in BIT_COUNTS or form == "unsigned":
        return load
    if form == "signed":
        return load + bytes([CONSTANT[type_], 0, SHIFT_SIGNED[type_]])
    return load + bytes([CONSTANT[type_], 1, SUBTRACT[type_]])


def generate_operand(generator, type_):
    if bit_count := BIT_COUNTS.get(type_):
        edge = generator.choice([0, 32, 64, 128, 1 << 15, 1 << 31, 1 << bit_count - 1])
        value = generator.choice([edge + generator.randint(-2, 2), generator.getrandbits(64)])
        return struct.pack("<Q", value % (1 << bit_count))
    magnitude = generator.choice([0, 0.5, 2.5, math.inf, math.nan, 3e38, 1e-44,
                                  10 ** generator.uniform(-3, 20)])
    value = magnitude * generator.choice([1.0, -1.0])
    return struct.pack("<" + FORMATS[type_], value).ljust(8, b"\0")


def test_each_operator_agrees_with_node():
    generator, bodies, cases = random.Random(1), [], []
    for opcode, operator in OPERATORS.items():
        types = operator.operand_types
        for forms in itertools.product(["unsigned", "signed", "unreduced"], repeat=len(types)):
            operands = b"".join(map(encode_operand, types, itertools.count(), forms))
            cases += [(opcode, str(len(bodies)), b"".join(
                generate_operand(generator, type_) for type_ in types).hex()) for _ in range(50)]
            bodies.append(bytes([CONSTANT[I32], RESULT_ADDRESS, *operands, opcode,
                                 STORE[operator.result_type], 0, 0]))
    wasm = encode_module(bodies)
    expected_results = json.loads(subprocess.check_output(
        [WITH_TOOLS, "node", "-e", NODE_SCRIPT], text=True,
        input=json.dumps([wasm.hex(), [case[1:] for case in cases]])))
    namespace, compared_opcodes = {}, set()
    exec(translate_module(read_module(wasm)), namespace)
    memory = namespace["linear_memory"]
    for (opcode, name, operands), expected in zip(cases, expected_results, strict=True):
        # The core never executes an instruction that traps.
        if expected is not None:
            memory.data[:len(operands) // 2] = bytes.fromhex(operands)
            namespace["exports"][name]()
            layout = "<" + FORMATS[OPERATORS[opcode].result_type]
            assert repr(struct.unpack_from(layout, memory.data, RESULT_ADDRESS)) == repr(
                struct.unpack_from(layout, bytes.fromhex(expected))), (hex(opcode), operands)
            compared_opcodes.add(opcode)
    assert compared_opcodes == OPERATORS.keys()


def test_unsupported_instruction_fails_the_translation():
    with pytest.raises(ValueError, match="opcode 0xfc in function 0 is not supported"):
        translate_module(read_module(encode_module([b"\xfc\0"])))


def test_reader_refuses_a_damaged_module_with_a_value_error():
    generator, wasm = random.Random(1), encode_module(3 * [encode_operand(I32, 0, "signed")])
    refusal_count = 0
    for _ in range(5000):
        damaged = bytearray(wasm)
        for _ in range(generator.randint(1, 3)):
            damaged[generator.randrange(len(damaged))] = generator.choice([0, 1, 9, 11, 255])
        try:
            read_module(bytes(damaged))
        except ValueError:
            refusal_count += 1
    assert 0 < refusal_count < 5000


@pytest.mark.parametrize("platform, expected_tag", [
    ("manylinux_2_36_x86_64", "manylinux_2_36_x86_64"), ("win_amd64", "win_amd64"),
    ("macosx_14_0_arm64", "any"), ("manylinux2014_aarch64", "any"),
    ("manylinux2014_x86_64", "any")])
def test_pip_prefers_a_native_wheel(platform, expected_tag, tmp_path):
    subprocess.check_call([
        sys.executable, "-m", "pip", "download", "--no-index", "--no-deps", "--platform", platform,
        "--find-links", BUILD_ROOT / "sdks", "--dest", tmp_path, "subspace"])
    assert [path.stem.split("-")[-1] for path in tmp_path.iterdir()] == [expected_tag]


def run_with_portable_wheel(script):
    prelude = """if True:
        import gc, sys, threading
        from subspace import native, portable_library
        from subspace.core import core_pb2

        def create_core():
            return native.Core(core_pb2.Options(urls=["tcp://127.0.0.1:1"], token=1000 * "x"))

        def run_inside_next_call(function):
            def trace(frame, *_):
                if frame.f_globals["__name__"] == "subspace.translated_core":
                    sys.settrace(None)
                    function()
            sys.settrace(trace)
    """
    return subprocess.check_output([sys.executable, "-c", prelude + script], text=True, timeout=300,
                                   env={"PYTHONPATH": PORTABLE_PYTHON_DIRECTORY})


def test_threads_share_the_core_and_finalizers_free_its_memory():
    assert run_with_portable_wheel("""
        def use_cores():
            for _ in range(100):
                core, unused_cores = create_core(), [create_core()]
                run_inside_next_call(unused_cores.clear)
                results.add(core.get_state().SerializeToString())

        results, initial_size = set(), len(portable_library.linear_memory.data)
        sys.setswitchinterval(1e-5)
        threads = [threading.Thread(target=use_cores) for _ in range(3)]
        for thread in threads:
            thread.start()
        use_cores()
        for thread in threads:
            thread.join()
        create_core()
        print(len(results), len(portable_library.linear_memory.data) - initial_size < 400_000)
    """) == "1 True\n"


def test_interrupted_core_refuses_further_calls():
    assert run_with_portable_wheel("""
        def interrupt():
            raise KeyboardInterrupt

        core = create_core()
        run_inside_next_call(interrupt)
        for _ in range(2):
            try:
                core.get_state()
            except (KeyboardInterrupt, RuntimeError) as error:
                print(type(error).__name__)
    """) == "KeyboardInterrupt\nRuntimeError\n"
