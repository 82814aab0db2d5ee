# What stalls the loops in `combined_machine_loss`

## Problem

Every few seconds, 2 to 20% of a second's acknowledgements were late although no loop was saturated. Profiles average such stalls away.

## Method

A patch, which is not on main, armed a POSIX timer at the start of each loop iteration. After 8 ms, and then every 4 ms, its signal recorded the thread's stack. Each iteration over 12 ms was
written to a file with those stacks, its CPU time and its context switches. So were late wake-ups and long jobs of the log thread. [machine-loss](../measurements/machine-loss.md#runs-with-the-stall-probe) has the runs.

## Causes

Times are sums over all loops in one run of 210 s, and count each iteration from its ninth millisecond.

| cause | before | change | after |
|---|---|---|---|
| `accept4` grows the descriptor table. In a process with threads, that waits for an RCU grace period. | 684 ms, in stalls of 36 to 46 ms on the restarted nodes | `raise_descriptor_limit()` grows the table before any thread starts. | Not among the 14 largest stacks of two runs |
| The tick of a table that replays 5,000 vessels visits each version ahead of its time, and searches each timeline five times. | About 3,500 ms | [Fewer visits](replays-of-crowds.md) | About 1,100 ms |
| A checkpoint cycle reaches a group during its early checkpoint, and rewrites that group's whole interval of log. | 1,100 ms, in stalls of 40 to 118 ms, each with a sync as long. The [larger log budget](checkpoint-rate.md) had made these large. | The step waits for that checkpoint. | Not probed again |
| The log thread releases 17 segments in one job. | Syncs of 20 to 129 ms every 20 s | One segment per job | 15 syncs over 12 ms instead of 37 |
| Three query workers share a gateway loop's CPU at its priority. | In a profile, up to 60 ms in which no sample was the loop's | The workers run at nice 5, and a relay thread has a shorter time slice than a loop. | **Not measured by itself.** Preempted time within long iterations fell from 4.3 to 2.2 s, on different hosts. |
| A loop that is bound to its CPU wakes 25 to 90 ms late, every 3 to 10 s. | 33 times over 22 ms | It fits the [process of high priority](background-scheduling.md) that these machines run. See [below](#unbound-loops). | 43 times, while still bound |

The two runs had hosts of different speed, so only the disappearance of a stack is firm evidence.

## Unbound loops

With profile guidance the loops were under 55% busy, yet a second with 4 to 14% late acknowledgements still came about every 10 s in `combined_machine_loss`, and every 3 s in `realistic`. A program that
synced a small file every 20 ms on the same disk saw none of those in `realistic` but the first, so the disk was not the cause. That left the late wake-ups.

The benchmark bound each loop to a CPU, which production nodes do not. [An earlier pair](event-loops-per-node.md#measurements) had suggested that unbound loops cost 6% more, and we had kept the binding for that.
Same programs and host, one checked run each, the bound one first:

| scenario | loops | cores | worst window's p99, ms: `update_ack`, `update_delivery`, `chat` |
|---|---|---|---|
| `combined_machine_loss` | bound | 8.34 | **52, 109, 104** |
| | unbound | 8.48 | 17, 88, 92 |
| `realistic` | bound | 8.74 | **46, 113**, 92 |
| | unbound | 9.44 | 15, 90, 59 |

Local nodes with several loops are now unbound, within their machine's share of the CPUs. That cost 2% and 8% more CPU in these pairs, and was the largest gain in latency. We should have tried it when the probe first showed the late wake-ups,
which we dismissed as 0.04% of the loops' time: a stall also delays every request that needs that loop's shard or relay.

**Every earlier figure of the benchmark had bound loops,** including those of `steady` and of the slow machines.

## Writeback of other programs' files

A later probe of unbound loops found 63 log syncs of over 22 ms. The longest, of 60 to 364 ms, hit all data nodes at once, and one of them made the run miss five waits. Several came 5 s apart.

We first suspected the removal of the spilled logs, on a volume that discards freed blocks. A probe refuted that: syncs took at most 4 ms while 480 MB were removed. They took 0.5 to 0.7 ms for each MB that anybody else wrote meanwhile.
These machines keep dirty pages for 600 s, and write the expired ones every 5 s. So builds from ten minutes earlier were written during runs that had the machine to themselves; we saw 4.2 GB waiting.
With `--server-cpus`, the benchmark now calls `sync()` before it starts the nodes. Earlier runs that followed a build may all have had such stalls.
