# Landing in the past of a crowd

## Problem

In `combined`, 20 sleepers skip through the recording of the storm in warps of a few seconds. They make half of the landings of the last phase, so their own tail decides that window's p99. It was 311 to 836 ms against
a limit of 250. They also cost about 2 cores and 3 GB.

A closed tube of a vessel under thrust is kilometres wide, so the index cannot tell the nearest 256 from the other 4,700. Every landing reads, sends and locates about 5,000 vessels.

## Trace

The storm and the sleepers alone, with a log line at each step of a landing, on a busy 32-core machine. The slow landings were of three kinds.

| kind | what happened | change |
|---|---|---|
| A new scene | At any radius, about 2,000 tubes met it. The data node shrank it to zero, and the gateway asked again with limits of 1,024, 2,048 and 4,096. Each of the four scenes loaded over 2,000 members. | The data node raises the limit itself, to three times the contacts, before it loads anything. |
| | Each warp closed the scene, although it ended within the scene's window. | A large scene stays open during a warp of under a minute, and the next view loads 1.5 s ahead instead of 0.3. |
| A shared scene | The landing waited for 5,000 fetches of 6 s each, behind other players' fetches, whose class had eight times the share of a large scene's load. | A due fetch of a large table covers 1.2 s. Fetches ahead of its time have low priority, and yield to loads. |
| A landing that was exact, and then was not | A table looked for gaps only at both ends of its look-ahead. Players at nearby times leave gaps in between. | `Timeline::find_gap` walks the interval. |

Fetched versions now also record the last event before them, as live ones did, and a run is inserted with one move of the later entries.

## Measurements

| change | measured by | before | after |
|---|---|---|---|
| The last event of fetched versions, and prefetching | `look_ahead` in a profile, one run each | 0.08 cores | 0.03 cores |
| Low priority for fetches ahead | the sleepers' median and longest `landing`, 193 landings on a quiet machine | 29, 721 ms | 29, 524 ms |
| Short due fetches, on top | the same, two runs | 29, 524 ms | 32, 606 ms and 31, 623 ms |

**The last two show no gain in these runs**, whose few slow landings were all of the first kind. We kept them because the trace under load showed landings that waited up to 3 s for the long fetches.
The other changes were not measured by themselves. [machine-loss](../measurements/machine-loss.md#runs-with-the-stall-probe) has the runs at full size.

Runs beside compilers were useless for waits: the loops were preempted, the views degraded, and the p99 of one build ranged from 0.2 to 0.75 s.

## Not built

- **Fetching only the versions at tick times for far vessels.** It would cut the replay's traffic by four, but a table would have to plan its ticks, and the data node would decode the same chunks.
- **A cache of detail chunks.** A look-up in the store is 20 of the 35 µs that a vessel's read takes.
- **Tighter tubes for crowds**, which would remove the cause, at the cost of more index entries for every burn.

## The tail that remained

With those changes and profile guidance, the sleepers' p99 in the last two windows was 901 and 1,704 ms in one run, and 885 and 868 in the next. Before them it was 4,325 and 459 on the same
host, without profile guidance. We suspected the landings that open a new scene. **That guess was wrong:** in a trace at full size, one of the 26 slowest landings opened a scene. The others were of two kinds.

| kind | what happened | change |
|---|---|---|
| The view was exact at once, and its confirmation took up to 0.9 s. | A confirmation of 9,000 members has 220 steps of a few µs. Each waited for a step of fetches and one of results, of 0.3 ms each, in every feed. It also waited for credit, although it had nothing to send. | Confirmations of large scenes go first in seven slices of eight, and need credit only to send a write. |
| Between 1 and 25 rows were missing for up to 1.3 s. | By reading: another table had fetched those versions, and they expired between this table's look-ahead and their time. New gaps opened faster than fetches closed them. | A large table's look-ahead extends the retention of the versions that it has found. |

## Result

`combined_machine_loss` on a 32-core Intel machine, unchecked, without profile guidance, with the trace. One run each; the two changes were not measured apart.

| | `landing`, worst window's p99 | traced landings over 250 ms, in about the last minute | the longest |
|---|---|---|---|
| before | **623 ms** | 33 | 1,332 ms |
| after | 129 ms | 4 | 603 ms |

The second run **missed seven other waits**, with a write gap of 7.3 s: its bots lagged by up to 3.8 s while the busiest worker was half idle. Other programs may have run on its CPU; the cause was not established.
In the storm alone, side by side on a machine with a load of 60, the sleepers' p99 was 3,539 ms before and 918 after.

A replay's tick still takes about 12 ms. Searching its timelines in turns, to overlap their cache misses, took the ticks from 0.19 to 0.17 cores in one pair on a busy machine. It is committed and reverted.

That trace also showed which views are degraded. Each of the ten surviving loops degraded its crowd from 1 to 6 s after the kill. One was late for over 3 s, and so degraded 522 other views too, the last until 8 s after the kill.
A wave of reconnections takes up to 5 s, and small views save little, so they now follow only after 5 s.
