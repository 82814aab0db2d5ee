# One update log for both loops, and other costs of a data node

## Problem

In `steady` the three data nodes took 3.65 cores: commit loops 1.47, scene loops 1.11, compaction 0.48, `store` 0.44 and `log` 0.15. The aim was 1.9.

Call graphs of `combined_machine_loss` at full size, around the kill, gave these shares. `steady` itself was profiled only at a tenth of its size.

| commit loop | share | scene loop | share | `store` | share |
|---|---|---|---|---|---|
| applying updates | 35% | applying updates | 37% | encoding versions | 35% |
| of that, fitting tubes | 5 to 9% | matching | 23% | records and encoder states | 16% |
| system calls, mostly sends | 19% | loads and confirmations | 24% | memtable insertion | 22% |
| scanning logins | 5 to 6% | refreshing the index | 2% | zstd | 7% |

At a tenth of the load, the commit, scene and log threads still take 0.93 cores. So, by a line through two machines' figures, about 0.7 is the price of 250 rounds a second, and no change to an update reaches it.

## Measuring

`bench_node_benchmark` with 24 shards and 4 feeds, now with rounds of 4 ms and a third of the scenes, on a 32-core machine whose load was 30 to 60. Builds ran side by side.
Two processes could still differ by a third, so the last comparisons switched between variants every three rounds, within one process.

| cores of one node | before | pipeline only | with the first four rows below |
|---|---|---|---|
| applying | 0.110, 0.147 | 0.146 (beside the second) | 0.071 (beside the first), 0.068 |
| scene loop and workers | 0.211, 0.269 | 0.285 | 0.177, 0.167 |
| `store` | 0.048, 0.061 | 0.063 | 0.054 before the lists were walked in turns, 0.045 after |

## Each change

| change | idea | its own gain |
|---|---|---|
| update log, and a slimmer queue | See below. | What the next two rows leave: about 25% of applying and 15% of the scene loop. |
| one Kepler solution for 2 s of a burn | Constant gravity around a cached state bounds the distance to within 5 m. The state's time follows from the stamp, so replicas agree whatever they have cached. | 12% of applying, in both of two runs. |
| prefetch pipeline | One stage for each of the next updates, instead of passes over 32. | 1 to 2% of applying and of the scene loop, in both of two runs. |
| bands are cleared, not erased, after a match | The vessel is deferred again within 200 ms. | Erasing was 1.7% of the scene loop. |
| population from clock changes | A leader recounted 2,500 logins four times a second. Unclaimed logins are now sought only after a claim was lost. | The scan was 5 to 6% of a commit loop. The node benchmark has no leader. |
| fewer refreshes of vessels that no query meets | One for 16,384 stale vessels and query, instead of 2,048. Queries have long ceased to scan all bands. | Refreshes and merges 3.8 to 1.2% of the profile, queries 3.8 to 4.3%: 5% of the scene loop and workers. |
| scenes sorted by radial range and end time | A match read 48 blocks, whose rows of a relevant radius and time would have filled 11. The table is now sorted again whenever a twelfth of it has changed, in one task of about 0.25 µs a row. A body has a table for each 8,192 rows, which bounds that task. | Matching 12.2 to 10.6% of the profile, sorting included, while applying rose from 15.1 to 15.9. Sorting after a thirty-second gave 9.2 plus 1.6. |
| scene loops wake every 2 ms | The [gateways' ticks](gateway-ticks.md), while updates arrive in every round. A loop that awaits a worker is exempt: only four reads of definitions and two large queries run at a time, and ticks would cap their rate. | Three scene loops, side by side: 0.18 to 0.12 cores with 4,200 players, and 0.18 to 0.10 with 3,000. Delivery and landing p99 were within 4 ms. About 1,100 wake-ups a second became 540. |

**The log.** Each loop appended a superseded update to a buffer of its vessel. The 12,000 burning vessels fit the last-level cache, but the end of such a buffer never does, so each
update went to main memory twice. It also delayed a later load that could not be forwarded from its store, which is why `get_max_thrust_displacement` headed the scene loop's profile. The writer now
appends to one log per shard and checkpoint, with a pointer to the vessel's previous record, and passes the address on. The queue carries that, the changed words of the payload and two numbers of the tube:
150 bytes instead of 350. A checkpoint pays for the pointers. Prefetching the whole log in order left it at 90 ns a version; following 48 lists in turns restored the old cost.
In `writes`, whose longest lists exceed the cache, `store` became dearer: 1.7 µs per update instead of 1.35, in one pair of runs at an eighth of the size whose measured phases took 9.0 and 11.7 µs per update in all.

With all changes, and those that others made meanwhile, two more such pairs took 8.7 and 8.3 µs against 10.4 and 10.1. The peers were not run again. **None of these changes was measured by itself in a full-size `steady`.**

## Compaction

The 0.48 cores were not a steady rate. They were 14 s of CPU in a window of 30 s, unevenly among the nodes. The heads of 2 million vessels take 306 MB, compressed. A cycle flushes 29 MB
(ten times the figure at a tenth of the load), uncompressed, and the table was rewritten whenever newer files were as large as the rest. **What the import leaves in those files brings that rewrite forward into the
measurement**, so part of the figure belongs to the import; this follows from the sizes, and was not traced in that run. The import's own backlog ends within 10 s of it. A profile 200 s into `combined_machine_loss` also caught such a rewrite. The threshold is now three times the rest, for up to 0.6 GB more of disk at that size. Its gain was not measured.

"Stopping writes" came from a cycle's flush that followed one that the memory budget had started, with room for only two memtables. There are four now, within the same budget. Small runs never showed the warning, so none confirms the fix.

## Wrong guesses, and what was not kept

- **That a pipeline would hide the misses**, which were 45% of an apply. Alone it gained nothing. In a probe, 8 prefetches between two computations of 400 ns were free, but 32 cost as much as without the
  computation: the core stalls once its fill buffers are taken. Only fewer lines help.
- **Prefetching only the fields that an update reads.** It gained nothing for sessions. For accounts, a field that was added at the end then took a sixth of an apply, so they are prefetched whole again.
- **Shells of 66 km instead of 33 in the scene index, and a scan of shells without branches.** Matching took 12.1% of the profile against 12.5, which the cleared bands explain.
- **A commit loop that sleeps through the last 1.5 ms of each round**, also beside gateway loops. Committed and reverted ("Try sleeping through the end of each round"). With 4,200 players it woke 1,550 times a second
  instead of 1,810. The loops took 0.44 cores against 0.50, but the unchanged gateway loops fell as much, and the median `update_ack` rose from 8.1 to 8.7 ms.
- **Huge pages.** The heap has them already. In the probe they save a third to a half of a miss to main memory.

## What holds the rest

- Rounds, as above. Rounds of 8 ms [save 0.3 cores](../measurements/commit-path.md), and miss the target for `update_ack`.
- Every replica applies, matches and encodes every update. Serving each shard from one node would query each scene three times and carry feeds between machines; encoding only on leaders would tie the replicas' checkpoints together. Neither was built.
- Debian's RocksDB checks each memtable insertion with assertions, which compare keys again at every level.

**The import** is bound by the `store` thread: 43% zstd and 42% memtable insertion. Compaction is 85% busy beside it. So no single change gives a factor, and it is unchanged.
