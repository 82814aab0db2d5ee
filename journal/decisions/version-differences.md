# Versions as differences

## Problem

A delivery took 212 bytes, of which 128 were a payload in which two or three bytes had changed. A player in a crowd
received 120 kB/s.

## Design

A record depends only on two versions of a vessel, so a gateway encodes it once for all viewers. That rules out naming
the vessel by its index in a viewer's table; the rotated id takes 4 bytes instead of 1.

| option | verdict |
|---|---|
| The history codec's prediction, by propagation | Floating point and the bodies' constants would become part of the protocol, in every client's language. |
| Compressing each connection's stream | State and CPU per viewer, and nothing is shared. |
| Bit-packed groups with a common width | About 4 bytes fewer by our estimate, and harder for a client author. Not built. |
| Varint residuals of an integer prediction | Chosen. |

Position follows from both velocities to within a millimetre. Velocity needs gravity, which a record cannot know. But
gravity points along the position, so one component predicts the other two: 4 + 1 + 1 bytes instead of about 11.

## Measurements

`bench_difference_benchmark`, with the bots' flight model in low orbit. Clang at `-O1` on a busy 8-core machine, one run,
CPU time, with warm caches:

| flight | base is older by | whole version, bytes | difference, bytes | encoding, ns |
|---|---|---|---|---|
| close flying | 50 ms | 212 | 32.3 | 72 |
| thrusting | 200 ms | 214 | 36.2 | 65 |
| thrusting | 1 s | 215 | 36.8 | 92 |
| coasting | 5 s | 201 | 29.2 | 98 |
| coasting | 2 minutes | 201 | 40.7 | 93 |

About 17 of the 36 bytes are the noise that the bots add to thrust and attitude.

From a frame's bytes to messages, a difference takes 161 ns, and a whole version 241. The decoder fills recycled messages
and lends them to the frame, so it allocates nothing. The price is the bases: about 300 bytes per vessel in view.
