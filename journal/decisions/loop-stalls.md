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
| A checkpoint cycle reaches a group during its early checkpoint, and rewrites that group's whole interval of log. | 1,100 ms, in stalls of 40 to 118 ms, each with a sync as long. The [larger log budget](checkpoint-rate.md) had made these large. | The step waits for that checkpoint. | See the last runs |
| The log thread releases 17 segments in one job. | Syncs of 20 to 129 ms every 20 s | One segment per job | 15 syncs over 12 ms instead of 37 |
| Three query workers share a gateway loop's CPU at its priority. | In a profile, up to 60 ms in which no sample was the loop's | The workers run at nice 5, and a relay thread has a shorter time slice than a loop. | **Not measured by itself.** Preempted time within long iterations fell from 4.3 to 2.2 s, on different hosts. |
| A loop that is bound to its CPU wakes 25 to 90 ms late, every 3 to 10 s. | 33 times over 22 ms | None. It fits the [process of high priority](background-scheduling.md) that these machines run. | 43 times |

The two runs had hosts of different speed, so only the disappearance of a stack is firm evidence.
