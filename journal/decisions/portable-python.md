# A Python wheel for every platform

**Problem.** Since the Python SDK [runs on the core](python-on-the-core.md), it had wheels only for x86-64 Linux with glibc 2.36, and for Windows. The release's SDK was pure Python, and installed anywhere without a compiler.

| option | verdict |
|---|---|
| The WebAssembly build under `wasmtime` | Probably about 1 ms a frame, as on Node, and the best design. The build machine reaches no PyPI, and neither Debian nor its conda-forge mirror has that runtime, so it could not be tested. Not built. |
| Wheels cross-compiled with Zig | ARM Linux could be tested under QEMU, but macOS not at all. Each platform adds a build of the core to CI, and the next one still has no SDK. Not built. |
| The pure Python port again | A second copy of the client's logic, which had caused 17 bugs. Rejected. |
| Translate the WebAssembly build to Python when the wheel is built (chosen) | It needs nothing but Python, so a test on one platform exercises all of its code. It is slow. |

## The translation

`clients/generators/wasm_to_python.py` turns 717 KB of code into 100,000 lines in 1.6 s. The wheel has 496 KB. Python compiles it in 1.1 s and 475 MB at the installation, and then imports the SDK in 0.1 s.
It knows only the instructions that our compiler emits, and fails the build on any other.

- Python has no `goto`, and nests at most 20 loops. A function is one loop over its branch targets, with a binary search on the target's number.
- Integers are reduced to their width only where an operator or an assignment needs it. Aligned accesses index a `memoryview`, and `memcpy` and `memset` are slices.
- The module is one instance. A finalizer can run in the middle of a translated `malloc`, so destroying a client waits for the next call. An exception in the middle of a call leaves the memory
  inconsistent, so every later call is refused.

The profile is flat: the largest function, `read_varint`, has under a tenth. These are milliseconds for a frame with 256 updates, without I/O, as the best of eight samples in each of three interleaved runs:

| variant | ms | kept |
|---|---|---|
| reduce with `% 2**32` | 15.8, and 21.0 and 27.7 in two disturbed runs | yes |
| reduce with `& 0xFFFFFFFF` | 16.6-17.2 | no |
| convert to signed with a conditional, instead of `^` and `-` | 15.4-15.5 | no: 2% |

## Results

`benchmark_decoding.py`, three runs at once on a 32-core machine at a load of 30 to 45, in milliseconds per frame:

| wheel | empty frame | 256 updates | and located |
|---|---|---|---|
| native | 0.37-0.40 | 0.66-0.70 | 1.16-1.21 |
| portable | 0.60-0.65 | 23.4-25.6 | 40.0-41.9 |

So it **misses** the 1 ms by a factor of 25. It is also slower than the former port, which took [11 to 17 ms](../measurements/sdk-decoding.md) in other runs. `SolarSystem.locate()` takes 1.8 ms instead of 0.03, because each query carries the bodies.

It passes the conformance suite, with the Kepler vectors bit for bit, and each numeric instruction is compared with Node's. Those tests add about 15 s to CI. Two checks were made once:

- 87 tests of the Python SDK in `tests/python` pass on it.
- With Debian's Python for ARM64 under `qemu-aarch64`, it passes the 21 conformance cases other than the Kepler vectors, and 500 such vectors equal those of the native core on x86-64.

It has not run on macOS. A machine that reaches PyPI should try `wasmtime` behind the four functions of `portable_library.py`.
