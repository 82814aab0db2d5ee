# Players per core

This is the work on nodes with one loop. [capacity.md](capacity.md) has the later search for the most players on 16 CPUs.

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

## The tail was the scheduler

We had blamed the `update_ack` tail at 60% utilization on checkpoints or index merges. A profile showed
no task over 8 ms. `/proc/*/schedstat` did: the 16 loops waited 3.4 s per second in run queues while
CPUs were idle. One run each on one machine, each row on top of the previous one:

| | cores | `update_ack` p50 / p99 | `update_delivery` p99 | kept |
|---|---|---|---|---|
| before | 14.2 | 15.6 / 68 | 197 | |
| bots poll, so that a send does not wake them | 13.7 | 12.3 / 63 | 172 | yes |
| each loop bound to its own CPU | 12.1 | 6.7 / 22 | 88 | yes |
| time slices of 0.1 ms (log), 0.4 (loop) and 0.5 (others) | 11.2 | 6.4 / 17 | 82 | yes |
| a delivery delay of 62 ms | 12.0 | 6.7 / 17 | 94 | yes, for 10% fewer frames; noise hid any CPU gain |
| nodes poll every 0.5 ms | 11.8 | 8.7 / 20 | 96 | no |

The second row is no gain of the product: it removes a cost that only loopback clients cause.

## Allocator and link-time optimization

`operator new` was the top symbol outside the kernel, and we guessed that jemalloc's thread cache would
return hotter blocks. Cores at 24,000 players, three alternating runs:

| | plain | link-time optimization and static protobuf |
|---|---|---|
| mimalloc | 8.90, 8.45, 8.93 | 8.73, 8.44, 8.31 |
| jemalloc | 8.91, 8.48, 8.83 | 8.44, 8.64, 8.47 |

jemalloc saved 8% of memory and no CPU (committed and reverted as "Allocate a node's memory with
jemalloc"). Link-time optimization gains about 3%, within the range of the runs, and is not enabled.
Prefetching a batch of connections, and sending broadcasts after deliveries, were not measured by themselves.

## Against the baseline

With [view-cost.md](view-cost.md), [write-path.md](write-path.md), [../decisions/tls-records.md](../decisions/tls-records.md) and
[../decisions/client-transport.md](../decisions/client-transport.md), at 18,000 players, three alternating runs:

| | cores | `update_ack` p99 | `correction` p99 |
|---|---|---|---|
| `baseline` | 14.6, 14.3, 14.7 | 35, 43, 39 | 311, 311, 311 |
| 5512671 | 6.6, 6.9, 7.0 | 12, 12, 12 | 639, 639, 623 |

Each commit ran its own bots. Both offered 33,000 updates/s, but the newer run had 12% fewer deliveries.

## What remained at 42,000 players

With 42,000 players, and scaled linearly to 60,000:

| work | cores | unit cost | at full size |
|---|---|---|---|
| `send` | 4.0 | at most 14 µs per client frame; 8 to 11 in a microbenchmark | 5.6 |
| `recv`, epoll and cryptography | 1.1 | | 1.5 |
| assembling frames | 1.3 | 4.6 µs per frame | 1.9 |
| applying entries | 1.1 | 4.6 µs per update and replica | 1.5 |
| scene queries and matching | 0.7 | | 1.0 |
| handling peer messages and client frames | 1.3 | | 1.9 |
| log, checkpoints, reads and compaction | 1.7 | | 2.4 |
| the rest | 2.8 | | 4.0 |

That is 20 cores, and the waits hold up to about 13 of 16. No row can supply the third that is missing.

## Reaching full size

No row supplied the third, so each gave some: [../decisions/client-transport.md](../decisions/client-transport.md),
[write-path.md](write-path.md), [../decisions/crowds-and-corrections.md](../decisions/crowds-and-corrections.md),
[memory.md](memory.md) and [../decisions/compiler-options.md](../decisions/compiler-options.md). Two changes were to the loop itself.

- **Bulk timers.** An acknowledgement waits for five polls, and each poll waited for up to four slices of
  long work. Slices now run last, for 150 µs per iteration.
- **Polling the UDP socket** every 0.8 ms while it is busy. Polling all sockets had failed twice; this one
  carries only updates, which wait for an 8 ms round anyway, and acknowledgements of frames.

Each was turned off by itself, at 51,000 players. These are single 15 s runs on one machine, in this order.
The first runs on a fresh machine tend to be worse: the bots' unchanged work also fell by 12% in the last.

| | cores | loop switches/s | `update_ack` p50 / p99 | `chat` p99 |
|---|---|---|---|---|
| without polling | 12.05 | 46,400 | 8.4 / 28 | 84 |
| without bulk timers | 12.38 | 24,100 | 9.5 / 28 | 119 |
| with both | 11.12 | 30,000 | 8.4 / 19 | 94 |

So only the third fewer wake-ups and the millisecond off the median are established.

**Five slow nodes.** At 60,000 players the loops ranged from 0.67 to 0.92 of a core. We suspected uneven
feeds, and a profile by CPU showed TCP sends instead: those nodes had apparently been slow to echo their
probes, and a long round trip kept their connections off the datagram path. With that fixed, and with even
feeds, the range was 0.80 to 0.88 on a slower machine.

**One batch per iteration.** A node read 32 datagrams per iteration, which falls behind once iterations
take 2 ms. A 180 s run dropped 27,723 datagrams; a 90 s run after the fix dropped none.

**Stalls.** A temporary log of iterations above 20 ms showed about one in three seconds, over all nodes, in
which the loop had slept, for up to 92 ms. We suspect allocator locks held by a preempted low-priority
thread. Heap sampling is therefore off by default, heap statistics are read at normal priority, and
checkpoints run at nice 5 instead of 8. None of the three was measured by itself. Nor was lowering their
priority in the first place: the one run with it also had a heap that was already faulted in. A later
trace found no such lock ([../decisions/background-scheduling.md](../decisions/background-scheduling.md)).

**Smaller changes.** Visiting only the chat cursors that have output took chat's part of frame assembly
from 0.13 cores at 42,000 players to under 0.03 at 60,000. Frame deadlines in an array, the spread of
broadcasts and the spread of first scene renewals have no measurement of their own. A second socket for
sending, and idle frames without a timer per connection, were written and dropped unmeasured: polling
removed the reason for the first, and the second would have undone a bound on reconnections.

## The roofline at full size

One 20 s profile with 60,000 players on 16 nodes, of the build without profile-guided optimization:

| work | cores | unit cost | lowest unit cost measured alone |
|---|---|---|---|
| datagrams to clients | 3.1 | 7.7 µs per frame | 5.1, encryption included |
| TCP sends, all receives, cryptography | 1.8 | | |
| assembling frames, and view wake-ups | 1.8 | 4.4 µs per frame | |
| taking in feeds | 1.0 | 1.5 µs per delivery | |
| scene queries, matching, barriers | 1.3 | | |
| applying entries | 1.3 | 3.9 µs per update and replica | 1 |
| log, checkpoints, reads, compaction | 1.5 | | |
| timers, Raft, allocator and the rest | 2.9 | | |

That is 14.7 cores, and the waits hold up to about 13. The largest option that is left is to serve a group
from one gateway: a version that a gateway receives makes only 1.2 deliveries, of a possible five. It
conflicts with serving each player from their shard's leader, and did not pay: [../decisions/crew-affinity.md](../decisions/crew-affinity.md).

## Meeting the target

We aimed to remove 2.5 cores, and the changes' own measurements add up to about 1.1: [frame-path.md](frame-path.md) 0.6,
[feed-cost.md](feed-cost.md) 0.4 and [../decisions/background-scheduling.md](../decisions/background-scheduling.md) 0.14. The checked 10-minute run went
from 13.7 to 12.3 cores, and its worst `update_ack` window from 26.6 to 17.9 ms. **Part of that is the host:** the bots, which
share the cheaper cipher, went from 8.1 to 7.4 cores. Side by side at 3,000 players, the new build takes 5% less CPU.

The first attempt at that run never started, because the host withheld a fifth of the CPUs and admission control stopped at
55,000 players.

Fewer nodes are cheaper: in 30 s runs, 14 took 10.6 cores and 12 took 10.1, against 11.4 for 16 in the first 10 s of another run. We presume that
this is the fewer feeds and links, and the larger batches.
