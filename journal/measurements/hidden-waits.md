# Waits that the benchmark did not see

**Problem.** A wait was recorded when it ended. A view that stalled, or a sync that hung, left few samples or none, so
the windows of a collapse could meet their limits.

| what was hidden | now |
|---|---|
| Updates that never arrived | Pilots publish the last acknowledged update of each second in shared memory, and viewers compare it with what they hold. |
| Updates that a reconnection skipped, because a landing cleared the meter | A landing in the same subspace is timed as their delivery. |
| Updates before a vessel's first delivery | The meter keeps the sequence of every vessel in view, not only of moving ones. |
| A minute in a sync gave one sample | It gives one each second, and the actions behind it are timed from their schedule. |
| A failed sync kept its bot out of the crowd | It is sent again. |

Computing missing deliveries from the record would be exact, but the runs that measure capacity often have none.
Counting the updates that a syncing bot omits as infinite `update_ack` waits would blame the write path for a landing;
they are `skipped_updates`.

The meter also erred the other way. After a landing it knew of no moving vessel, so it timed the first 32 versions
as near, although in a crowd most are far. It now ranks the moving vessels of the landing itself.

With the released server, `crowd_moving` on one CPU now shows infinite p99 waits for `update_delivery`, `replay` and
`correction`, and 79% of view time incomplete. At a fifth of that size, on all CPUs, no delivery is missing.

**Not seen:** a ship that starts to move, for the first time in the run, while the view is stalled; and a replay that trails by over 30 s.

## The bots' cost in a crowd

`crowd_one_subspace --scale 0.4` with a record, at `-O1` on a loaded 8-core machine, 270,000 deliveries a second, one run each:

| change | share of the bots' CPU before | after |
|---|---|---|
| The meter prefetches the entries of a whole frame | 15.0% | 8.8% |
| The record uses zstd level -3, at about the same size | 13.3% | 12.0% |

Together they took the bots from 0.70 to 0.62 cores. The meter had also propagated two orbits per delivery; it now extrapolates
young states and locates the focus once per frame, for 1.7%. The old cost of that was not measured. The SDK's decoder takes 15%, and the kernel a third.
