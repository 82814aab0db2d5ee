# Players per core

## Problem

The target is 3,750 players per core. The first complete build needed 2.3 to 2.9 cores for 3,000.

Unless noted, the runs below are `steady --scale 0.3 --no-check` (18,000 players) for 12 to 20 s, with
16 nodes on 16 cores of a 32-core virtual machine. Each is a single run. One binary took 12.8 cores on
one such machine and 14.5 to 14.9 on the next, and four runs of it there had an `update_ack` p99 of
156, 143, 115 and 209 ms. So only figures within one table compare, and a difference under a third
in p99 proves little.

## Where the time goes

| share of 12.8 cores | work | unit cost |
|---|---|---|
| 26% | `send`, half of it waking the receiver over loopback | at most 26 µs per client frame |
| 8% | OpenSSL | |
| 13% | refreshing views | 7.5 µs per delivery |
| 6% | taking in feed updates | |
| 6% | applying entries | 5.5 µs per update and replica |
| 5% | scene queries and write matching | |
| 4% | log thread | |
| 4% | allocator | |

The estimate for applying an update was 1 µs, and a microbenchmark with a hot cache agrees. In the
cluster, functions that only follow three pointers appear at 1 to 2% each. The profile is flat and is
made of cache misses, which the roofline had left out: it counted sends and little else.

There is also a fixed cost. With only 1,200 players the 16 nodes took 5.3 cores, presumably for Raft
rounds, idle entries and feed progress on 120 links. Between that run and 18,000 players the slope is
0.39 ms of CPU per player and second, which projects to about 28 cores at full size before any headroom.

## Changes

**Refresh only what is due.** Each delivery walked all of a view's candidates four times. A dense array
of due times and lists of changed vessels took view refresh from 28% to 18% of the profile (3,000
players, busy 8-core machine). Four of those points were a bug that this uncovered: a landing was never
ended, so every later scene waited for a barrier.

**Huge pages**, through mimalloc:

| | cores | memory, MiB | `update_ack` p50 / p99, ms |
|---|---|---|---|
| 4 KiB pages | 12.8 | 6,197 | 29 / 176 |
| huge pages | 12.2 | 7,900 | 15 / 98 |

**Slices, batches and rounds**, each row on top of the previous one:

| | cores | `update_ack` p50 / p99 | `update_delivery` p99 | kept |
|---|---|---|---|---|
| before | 14.4 | 13 / 54 | 115 | |
| 16 frames, 8 refreshes, 2 scenes per slice (from 64, 64, 8) | 14.1 | 11 / 50 | 115 | yes |
| feed batches of 15 ms, barriers 30 ms apart, feed frames 8 ms apart | 14.3 | 11 / 35 | 111 | yes |
| Raft rounds of 4 ms (from 2) | 14.0 | 15 / 31 | 104 | no: it raises the median |

We expected the third row to remove much of the fixed cost. It did not show in CPU at all. A loop that
batches fills any slack with smaller batches, so CPU is a poor measure near saturation. For the same
reason logins are now refused only if timers also run late, not on utilization alone.

**Polling at intervals** instead of waking on each event, to save the senders' wake-ups. Committed and
reverted ("Poll at most once a millisecond"):

| | cores | `update_ack` p99 |
|---|---|---|
| before | 14.9 | 84 |
| bots poll every 0.5 ms | 14.5 | 92 |
| nodes also poll, every 1 ms | 15.4 | 58 |

## Not tried yet

- With 2,000,000 vessels, 9,000 players already miss `update_ack` (p50 6 ms, p99 32 ms) at 60%
  utilization. That tail is bursts, not capacity, and its cause is not found. Index merges, checkpoints
  and broadcasts are the candidates.
- Fewer cache misses per delivery: candidates stored inline, a version in one allocation, prefetching
  across a feed batch, and attributes sent on a feed only when they change.
- Fewer data nodes than gateways, so that each gateway has fewer feeds.
- A datagram transport, batched io_uring, a longer delivery delay, and link-time optimization.
