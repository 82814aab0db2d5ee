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
