# The cost of a frame in each SDK

`tests/conformance/benchmark_decoding.py --frame-count 120`, three runs at once on a 32-core Xeon machine with a load average of 70 to 90. The target is under 1 ms to decode a frame with 256 updates.
The figures are milliseconds of CPU time per frame for the whole process tree, as the range of the three runs.

| SDK | empty frame | 256 updates | and located |
|---|---|---|---|
| C++ | 0.02-0.04 | 0.17-0.20 | 0.17-0.21 |
| C ABI, Linux | 0.05-0.06 | 0.26-0.28 | 0.32-0.35 |
| C ABI, Wine | 0.13-0.14 | 0.36-0.37 | 0.44-0.46 |
| C#, Mono | 0.21-0.24 | 0.44-0.54 | 0.49-0.56 |
| C#, .NET | 0.27-0.30 | 0.48-0.54 | 0.54-0.59 |
| TypeScript, Node | 0.44-0.51 | 0.64-0.66 | 0.86-0.95 |
| TypeScript, Chromium | 0.78-0.94 | 1.12-1.22 | 1.32-1.41 |
| Python | 0.13-0.17 | 10.6-11.3 | 14.9-15.6 |

- The decoding itself, the second column less the first, takes at most 0.42 ms with the core. Chromium's total **misses** 1 ms, because an empty WebSocket message already costs its processes about 0.8 ms.
- Python **misses** by a factor of 11. Only the core would close that gap.
- Three earlier runs without the first column gave 1.38 to 1.49 ms in Chromium, the same in a hidden tab, and 0.69 to 0.80 ms on Node (0.92 to 1.00 with locating).
- Those runs summed the live threads' `schedstat`, and gave .NET a negative time, because its pool had ended threads. The benchmark now reads each process's CPU clock.
- The updates are denser than real ones: every record changes velocity, attitude and 8 bytes of payload, in about 35 bytes.

## Chromium, against a control

The control is a page whose `onmessage` only counts the same frames. Each set is three runs of both at once, with 200 frames, on a 32-core machine.

| set | page | empty frame | 256 updates | and located |
|---|---|---|---|---|
| measured from the browser's start, load average 25 | SDK | 0.71-0.75 | 1.17-1.21 | 2.19-2.32 |
| | control | 0.53-0.59 | 0.82-0.92 | |
| measured after 45 s, load average 7 | SDK | 0.95-1.05 | 1.61-1.66 | 1.72-1.89 |
| | control | 0.88-1.01 | 1.22-1.31 | |

- **The first method was wrong in both directions.** Its idle sample contained startup work, so about 0.3 ms too much was subtracted from each frame; that also flattered the table above. And about 30 s after its start
  Chromium spends about 150 ms on tasks of its own, in the control too, which fell into the last column. The benchmark now waits 45 s.
- **No SDK can bring the whole browser under 1 ms on this machine.** The control's time is about 0.6 ms on the renderer's main thread, 0.4 ms in the network service and 0.2 ms on the renderer's I/O thread.
  I had assumed that the size of a message does not matter, but 9 KB cost 0.3 ms more than a few bytes.
- The SDK's share, as the worst run less the best control, is 0.44 ms, and 0.67 ms with locating. V8's sampling profiler agrees: 0.49 ms and 0.70 ms. Of that, differences take 0.12 ms, the mirror 0.07, freeing the frame 0.02,
  Protobuf-ES 0.05 for the `Output`, and locating 0.15.

None of these was kept:

| change | before | after |
|---|---|---|
| `WebSocketStream` in the control, one run, with the idle load | 1.28 | 1.22; only Chromium has it |
| wasm with `-flto`; median of 400 frames at 20 Hz on Node, receive and poll | 0.280 | 0.268 |
| wasm with `-mbulk-memory`; the same | 0.280 | 0.263 |

Both flags made locating 0.003 to 0.004 ms slower. The largest remaining step is to apply differences to the mirror in place, without a message for each version; by the profile that saves about 0.1 ms.

## A later run of other SDKs

One run each of 120 frames, beside other tests, was slower than the first table in every row. The cause was not investigated.

| SDK | empty frame | 256 updates | and located |
|---|---|---|---|
| C++ | 0.04 | 0.23 | 0.26 |
| C#, Mono | 0.42 | 0.73 | 0.90 |
| TypeScript, Node | 0.56 | 0.82 | 1.05 |
| Python | 0.42 | 16.6 | 21.8 |

## On the game's thread

The whole browser's time includes its network process, which takes nothing from a game's frame. The benchmark now also reads the `schedstat` of the main thread, in Chromium the renderer's.
These are the ranges of three runs of 200 frames, all rows at once, on a 32-core machine with a load average of 32 to 46. They precede the last change of the table below.

| SDK | thread, 256 updates | and located | process tree, 256 updates |
|---|---|---|---|
| C++ | 0.19-0.21 | 0.21-0.24 | the same |
| C ABI, Linux | 0.23-0.25 | 0.32-0.33 | the same |
| C ABI, Wine | 0.36-0.42 | 0.52-0.54 | the same |
| C#, Mono | 0.13-0.24 | 0.29-0.40 | 0.47-0.56 |
| C#, .NET | 0.16-0.21 | 0.25-0.34 | 0.46-0.53 |
| Python, TCP | 0.52-0.57 | 0.86-1.03 | the same |
| Python, WebSocket | 0.60-0.74 | 0.99-1.12 | the same |
| Python, a listener with every version | 0.91-1.01 | 1.24-1.49 | the same |
| TypeScript, Node | 0.72-0.80 | 0.89-1.04 | 0.75-0.81 |
| TypeScript, Chromium | 0.81-0.96 | 0.95-1.16 | 1.41-1.67 |
| TypeScript, hidden tab | 0.91-1.03 | 1.02-1.32 | 1.58-1.92 |
| Chromium without an SDK | 0.48-0.54 | | 1.08-1.26 |

Two more runs after that change, at a load average of 47 and 56, gave 0.48 twice for Python on TCP, 0.86 and 1.11 for its listener, 0.67 and 0.70 for Node, 0.72 and 0.82 for Chromium's thread,
0.70 and 0.72 in a hidden tab, and 0.38 and 0.41 for the control. The other rows were no slower than above. There is no run on an idle machine.
So two rows **missed** 1 ms with everything that runs on the thread: the Python listener in three of five runs, and the hidden tab in one.

One run before the changes below, at a load average of 30, gave 1.03 ms for Chromium's thread, 0.57 for its control, 0.33 for C#, and 1.32 for the Python listener.
The old rows for Python had such a listener.

V8's profiler divides Chromium's thread as follows, in microseconds: the browser 476, the core 265 (differences 141, the mirror 57, freeing 13), the binding's JavaScript about 190, spread over a dozen functions that each run cold,
and garbage collection 35. The SDK's share is thus about 0.45 ms, as the difference from the control says.

Each change is on top of those above it. The instructions are callgrind's for the Linux library, per frame. The times are medians of 300 frames at 20 Hz in wasm on Node, with the variants interleaved.

| change | instructions | ms in wasm | kept |
|---|---|---|---|
| none | 867,000 | 0.253-0.263 | |
| a state and its motion lie within their version | 718,000 | | yes |
| unknown fields take one pointer; wasm with bulk memory | 703,000 | 0.227-0.259 | the first |
| the mirror skips an empty `extract()` | 702,000 | 0.217-0.254 | no |
| versions share blocks of 8 KB | 586,000 | 0.234-0.239 | yes |
| messages with `-O2` | 585,000 | 0.214-0.249 | no |
| with every version in the event: a nested message's length is written in place | 1,531,000 to 1,290,000 | native: 0.304 to 0.268 | yes |

A third fewer instructions gave less than a tenth of the time. I had expected more from removing `malloc`; probably the frame waits for memory, because it touches about 1 KB per vessel after 50 ms of sleep.
Decoding into the mirror would save at most 0.11 ms. It was not built: a malformed record would leave a frame half applied, and a frame's whole versions would have to be applied before its differences are decoded.

The module had grown to 963 KB. 213 KB of that was `boost::container::deque`'s assignment, once for each type of element. It now has 750 KB, and 212 KB with gzip.

## All SDKs side by side

One more run at 0f4a95b2 had all twelve drivers at once, beside other work, at a load average of 13. With updates of 256 vessels, the game's thread took 0.22 to 0.49 ms in C++, C and C#, 0.62 and 0.78 in Python, and 0.89 in Node.
**Four rows missed 1 ms:** Chromium with 1.16, its hidden tab with 1.17, Python's listener of every version with 1.12, and the `any` wheel with 20.6. No run had the machine to itself.
