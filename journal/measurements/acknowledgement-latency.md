# Where an acknowledgement waits

## Problem

`update_ack` is the first wait to fail as the load grows: p99 was 30 ms at 48,000 players, against 25.

## Trace

A temporary build timed every entry on its leader, from its first command until it was applied. One run
of `steady --scale 0.85` on 16 nodes, at 14.3 of 16 cores. The cells are ranges over the nodes in the last
10 s window, in ms. "Slow" is the mean of the entries between p95 and p99.5.

| step | mean | slow entries |
|---|---|---|
| wait for the round | 6.5 to 7.0 | 8 to 12 |
| until the sync starts: peers' entries, the previous sync | 1.4 to 2.7 | 4 to 9 |
| the log thread wakes | 0.1 to 0.3 | 0.1 to 1 |
| write and `fdatasync` | 0.8 to 1.1 | 0.8 to 1.3 |
| until the loop sees the completion | 0.4 to 2.3 | 2 to 14 |
| until the entry is committed and applied | 1.1 to 3.2 | 4 to 14 |
| total | 11 to 16 | 19 to 44 |

We had suspected the disk. The tail is loops that do not poll, and two causes are known.

**A sync's completion cost two iterations.** It ran as a posted task, and started a timer that waited for
the next iteration. So did the follower's acknowledgement and the next sync. The groups now run in the
same iteration.

**Background threads take a loop's CPU for 4 ms.** The kernel ticks at 250 Hz, and does not enforce their
time slice of 0.5 ms. In the profile, index merges and checkpoints ran for 3 ms or more without a break
about 160 times a second in the cluster. A lower priority should help, but may starve checkpoints.

**Neither remedy has a measured gain.** One run switched every 5 s between the old code, the new code,
nice 10, `SCHED_IDLE`, and log threads on their loops' CPUs. The same load saturated that machine, and p99
was between 0.5 and 3.5 s in every phase. The first remedy is kept, because it only removes a wait.
Checkpoints and merges were later given a lower priority.

## Syncing from the loop

A sync costs about 280 µs of CPU, so we tried to drop the log thread. In a microbenchmark, 16 processes
each overwrote 28 KiB with `O_DIRECT` every 8 ms, on ext4 on a virtual disk. Two runs:

| method | process CPU, µs | kernel threads, µs | latency, ms | longest submission, ms |
|---|---|---|---|---|
| thread, `pwrite` and `fdatasync` (kept) | 317, 303 | 191, 51 | 2.0, 1.7 | 0.6, 0.3 |
| thread, `RWF_DSYNC` | 309, 316 | 28, 41 | 1.8, 1.9 | 0.6, 0.7 |
| Linux AIO with `RWF_DSYNC` and an eventfd | 166, 177 | 164, 182 | 1.8, 1.9 | 1.5, 0.3 |

The 191 directly followed a cluster run. AIO only moves the work to a kernel thread: the disk has no
forced unit access, so the flush remains a request of its own. `io_submit` may also block the loop on a
file system's journal.
