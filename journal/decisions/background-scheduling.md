# What takes an event loop's CPU

## Problem

At 60,000 players, typical windows met every wait, and the worst of a 10-minute run missed three. A log
had shown loop iterations of 20 to 92 ms. We suspected a lock of the allocator, of RocksDB or of the address
space, held by a preempted thread; page faults; rehashing; and flushes that delay the log's `fdatasync`.

## Trace

Every context switch with its stack, and 499 samples a second, on each of the 16 server CPUs for 50 s of
`steady` at full size (`perf record -e cpu-clock/freq=499/ -e cs/period=1/ -g -C N`). The host was a slow
one, and the server took 14.9 cores with the tracing.

| the loop was preempted by | seconds, of 800 | times above 2 ms | above 6 ms | longest, ms |
|---|---|---|---|---|
| checkpoints | 17.9 | 3,986 | 25 | 9 |
| log threads | 17.8 | 18 | 10 | see below |
| reads | 15.1 | 4 | 0 | 3 |
| flushes | 5.0 | 1,097 | 17 | 13 |
| prefaulting the heap | 3.1 | 653 | 27 | 25 |
| compactions | 1.6 | 345 | 2 | 10 |
| index merges | 0.3 | 55 | 0 | 6 |

**None of the suspects showed.** No stack that sleeps on a lock reached 0.14 s in total, page faults on the
loops took 0.003 cores, and a sync took 0.7 ms at p50 and 4.5 ms at p99. A checkpoint does stall its loop, for
5 ms at its start and 2 ms at its end, every 3 s.

**The long stalls are gaps in the trace.** 38 times, one CPU had no event for 20 to 112 ms. Each gap begins
with a context switch, and they recur about every 1.05 s, on any CPU. We first took them for the hypervisor's
steal time. But many end in the kernel's migration thread, and the loop runs briefly every 35 ms or so, which
fits a process at nice -20 in the same machine. We did not identify it. A loop that is bound to its CPU has
to wait, and at 85% utilization it then needs several times as long to catch up.

## Three remedies, all committed and reverted

- **Yield** ("Let background work yield to the event loops"). Checkpoints, flushes, compactions and merges call
  `sched_yield` every 200 µs, for the first 1.5 s of a burst, so that a backlog still gets its share.
- **Bound log.** Each log thread stays on its loop's CPU. In the trace, that took a sync's p90 from 2.3 to 1.7 ms.
- **Watchdog** ("Move a stalled event loop off its CPU", which includes the bound log). A thread notices
  a loop that has not run for 7 to 11 ms, moves it, and binds it again after 100 ms.

Each pair of rows is two clusters of 8 nodes side by side, with 30,000 players each, for 30 or 40 s.
The last two pairs ran on another host, and a fifth did not finish.

| pair | variant | cores | `update_ack` p50 / p99 / p99.9 | `update_delivery` p99 | `chat` p99 |
|---|---|---|---|---|---|
| 1 | none | 6.17 | 9.5 / 22 / 52 | 94 | 66 |
| | yield, bound log | 6.27 | 9.2 / 24 / 82 | 102 | 66 |
| 2 | none | 6.26 | 10.0 / 24 / 63 | 100 | 70 |
| | yield, bound log | 6.31 | 9.5 / 28 / 117 | 107 | 109 |
| 3 | none | 6.56 | 11.3 / 30 / 80 | 102 | 80 |
| | all three | 6.65 | 10.8 / 55 / 104 | 125 | 109 |
| 4 | bound log, watchdog | 6.28 | 9.7 / 34 / 78 | 104 | 84 |
| | all three | 6.36 | 9.2 / 29 / 64 | 100 | 68 |

The unchanged cluster had the shorter tail each time. Its profiles also had fewer gaps above 14 ms (3, 6 and 1,
against 10, 7 and 6), and we do not know whether that is chance. The watchdog moved a loop 182 to 344 times a run,
several times more often than there are long gaps, and each move takes CPU from another busy loop.

Every variant that lost had the bound log. Yielding alone then ran against no change, in two 60 s pairs with swapped
sides on a slow host: `update_ack` p99 was 63 and 65 ms against 76 and 61, p99.9 143 and 156 against 131 and 123,
and CPU 7.38 and 7.35 cores against 7.32 and 7.24. It gains nothing either.

## CPU

Shares are of the server's samples, in the same kind of pair unless noted.

| change | result | kept |
|---|---|---|
| Larger thread caches in jemalloc, collected every 2 MiB instead of 64 KiB | The allocator: 3.5% to 2.5%, or 0.14 cores at full size. The pair's totals were 6.17 and 6.13 cores. Final memory rose by 20 MiB per node, and the peak by 24. | yes |
| Rounds of 10 ms instead of 8 | 6.36 to 6.29 cores; `update_ack` p50 10.2 to 11.3 ms | no |
| Prefetch displaced sessions and past clocks | Against the trace: their look-ups fell from 0.43% to 0.17%, but applying as a whole did not (7.9%, then 8.8 to 9.2%). | reverted |
| Prefetch accounts in the scan of logins | Against the trace: 0.29%, then 0.28% | reverted |
| Prefetch the records that a checkpoint encodes on the loop | Across hosts: 0.14%, then 0.11 to 0.18% | reverted |
| Shrink the ring of unanswered calls while it is in use | Across hosts: 0.37%, then 0.26 to 0.38% | reverted |

The aim was 0.7 cores, and is missed. Applying an update has no function above 0.1 cores of its own. Not built:
delaying reads to batch them, which we estimate would save 0.1 cores of wake-ups and add 10 ms to a landing.
