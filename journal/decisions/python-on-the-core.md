# Python on the client core

**Problem.** The Python SDK takes 11 ms for a frame with 256 updates, and the target is 1 ms. [It stayed a port](client-core.md) because building the core needs a compiler, but a wheel that
bundles `libsubspace_core.so` needs none. The SDK now runs on the core, and takes [0.48 to 0.57 ms](../measurements/sdk-decoding.md#on-the-games-thread). The move deleted 1,950 lines of Python, and added 550 there and 410 to the core.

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

## Keeping the released API

| released behaviour | on the core |
|---|---|
| A listener sees the view as of its own frame. | The host delimits the frames and polls after each. Passing whole reads to the core would have been simpler, but a listener could then miss a vessel that its update names. |
| `view.vessels` and `view.tracked_vessels` are dicts. | Read-only mappings on two new functions. Real dicts are design A's 2.2 ms. |
| `on_view_update` and `Observer` get whole versions. | Events that the core fills only if the application overrides these. That costs 0.4 ms, half of it in Debian's protobuf for Python, so `reports_plain_updates` lets a listener decline. |
| A partial WebSocket message is no silence. | `subspace_report_progress()`. |
| Addresses may differ in their scheme. | Such a client uses only the given addresses. An advertised address has no scheme, and a guess could drop TLS. |
| `Reply.request_id` is the id on the connection. | `Event.request_id`, beside the tag. |
| `fetch_missing()` raises the error of a download. | `ClientState.definitions_error`. |
| `SolarSystem` works without a client. | `subspace_query_orbit()` takes the bodies with each query, so it has no handle and no shared buffer. Python still reads the TOML. Its positions are now the server's, bit for bit. |
| Another thread may read the view. | Nothing promised this, but it did not crash. A lock around each call keeps it so. |

The release's own `test_cluster`, `test_recovery`, `test_failover`, `test_orbit`, `test_slow_uploads` and `test_restored_logins` pass on the new SDK, but for one case: it expects a channel to be restored
before the tracking, and the core does the reverse. No document states an order.

`test_session`, `test_failover_policy`, `test_reconnection` and two cases of `test_differences` drove classes that no longer exist. The C++ client's unit tests have the same cases, and `test_binding` has those of the host.
The expected failure in `test_tracked_removal` patched one of these classes to act like an earlier release, and went with it. The tests lost one thing: Python's orbits were a second implementation to compare the server's with.

## Platforms

- **Wheels** for x86-64 Linux and Windows. The second is tested with conda-forge's Python for Windows, under Wine. On Windows `time.monotonic()` has steps of 16 ms, against a stamp's margin of 2 ms, so the SDK reads `perf_counter()`.
- Every other platform gets the [portable wheel](portable-python.md).
- `pip install ./clients/python` packs the library that `make build` has put into the package. Tests and tools import the package from the source tree as before.

## zstd in the core

Debian has no libzstd for mingw or wasm. The options were a decoder in each binding (a dependency for Unity, and two more copies), a third party's copy of the sources from npm, and Debian's source package.
The cross builds now compile the decoder from the last, with the size options, to about 50 KB of wasm. The Linux library links `libzstd.a`. Python no longer needs `zstandard`.
