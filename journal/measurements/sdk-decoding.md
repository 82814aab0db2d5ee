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

One run each of 120 frames, beside other tests, was slower than the first table in every row. The cause was not investigated. `docs/sdks.md` has the worse figures.

| SDK | empty frame | 256 updates | and located |
|---|---|---|---|
| C++ | 0.04 | 0.23 | 0.26 |
| C#, Mono | 0.42 | 0.73 | 0.90 |
| TypeScript, Node | 0.56 | 0.82 | 1.05 |
| Python | 0.42 | 16.6 | 21.8 |
