# Python on the client core

**Problem.** The Python SDK takes 11 ms for a frame with 256 updates, and the target is 1 ms. [It stayed a port](client-core.md) because building the core needs a compiler, but a wheel that
bundles `libsubspace_core.so` needs none. **The move is not made.** This entry has the prototypes' figures and the design.

## Prototypes

Each is an asyncio loop that reads the benchmark's frames from a socket at 20 Hz, and calls native code through `ctypes`. None has the SDK's session, so each figure is a lower bound.
They are milliseconds of process CPU time per frame: three runs of 200 frames, Python 3.11 with protobuf's C++ backend, on a 32-core machine with a load average of 54.

| design | ms |
|---|---|
| reading the socket only | 0.20-0.22 |
| A: only `DifferenceDecoder` is native, and Python parses the whole versions | 0.76-0.77 |
| A, and a dict of references into the frame, without attributes | 0.86-0.88 |
| A, and today's `ViewMirror` | 2.14-2.22 |
| **B: the whole client is the core**, `subspace_receive()` and `subspace_poll()`, with the `Output` copied but not parsed | 0.44-0.45 |
| B, and `subspace_locate_vessels()` unpacked into tuples | 0.60-0.62 |
| B, and `subspace_locate_vessel()` with a `Location` for each vessel, as the released API has it | 1.03-1.06 |

A misses the target once the mirror is correct, and keeps the second copy of the client's logic. So B is the design.

## What B needs

| released API | on the core |
|---|---|
| `view.vessels` and `view.tracked_vessels`, which are dicts | A read-only `Mapping` on `subspace_find_vessel()`. The ABI must list ids, and tell visible from tracked versions. A program that mutates the dict, or keeps it across a landing, would notice. |
| `Listener.on_view_update` and `Observer` get whole versions | An option that puts them into the events, set only if the application overrides these methods. Such a program pays about A's 0.77 ms at least. The core has no observer events yet. |
| `view.locate_vessel()` | It stays, at 1.06 ms for a whole view. Add `locate_vessels()`. |
| `Options.accepts_differences`, `plans_flights`, `silence_timeout_s`, `idle_reconnection_delay_s`, `max_queued_requests`; `follows_redirects` apart from `uses_advertised_addresses` | New fields in `core.Options`. |
| WebSocket and TLS handshakes that report progress | A new report in the ABI, or the longer timeouts of the other hosts. |

`transport.py` and `dialer.py` remain as the host. `session`, `link`, `failover`, `subscriptions`, `removal_detector` and `differences` go, with the tests that import them.
[`core_flight.py`](../../tests/conformance/core_flight.py) is a working `ctypes` host.

## Why it waits

- **Platforms.** The released SDK is pure Python, and installs wherever `protoc` runs. The core is built only for x86-64 Linux and Windows. Without a fallback, macOS and ARM would lose the SDK or need a compiler, and
  the documented `pip install ./clients/python` would need one everywhere. That needs a decision, and an upgrade step in the changelog. `subspace_core.wasm` under a WebAssembly runtime would keep one wheel for all platforms; it was not tried.
- **Risk.** The server's Python integration tests all run on this SDK, so the move needs a full CI run of its own.
