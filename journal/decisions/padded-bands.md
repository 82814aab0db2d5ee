# Fewer tables per update on a scene loop, and the store's CPU

## Problem

Scene loops, `store` and RocksDB's threads took 1.5 of 8.6 cores in [`steady`](../measurements/steady-cost.md), and 3.8 of 7.57 µs per update in [`writes`](update-cost.md).
The aim for `writes` was 5.6 µs in all. **These changes do not reach it.** They save about 6% of the scene loops in `steady`, a fifth of them in `writes`, and 3 to 18% of `store` in `steady`, by the run. Nothing was run at full size on a cluster.

A call-graph profile at full size gave the scene loops 0.87 cores: 0.40 for applying updates, of which 0.16 waited in prefetches, 0.16 for matching and 0.14 for loads.
An update accessed eleven separate objects. The samples are at the *first* prefetch of each object, 30 to 45 ns each, which suggests that misses of the TLB cost more than the lines do.

## Measuring

The first build of each comparison with the start had logging probes. Builds ran side by side on a 32-core Intel virtual machine with a load of 25 to 85, without profile guidance and unchecked. Figures are samples of a profile, in ns per update over three replicas.
`writes` ran at scale 0.25 with 160,000 to 216,000 updates a second. The unchanged main loops differed by up to 7% within a pair, and single functions by up to 30%.

## Scene loops

| change | its own gain in `writes` |
|---|---|
| **Padded bands.** The index and the matcher each extended a band for every update, through a slot and a row. A band is now padded for a second of thrust, and its copy is in the index's slot and in the matcher's record. An update that it contains accesses no row. The previous head is copied, and the whole payload prefetched, only if a feed streams the vessel. | Applying 1,325 to 940, but the batches of matches 360 to 460. The loop 2,120 to 1,970. |
| **A matched band stays**, instead of being replaced by the head's, and the fields that a copy updates take two lines. Not measured apart. | With the row above, the loop 2,110 to 1,810, 2,320 to 2,090 and 1,730 to 1,420. |
| **No prediction of impact or escape** for a head whose band excludes both. A thrusting vessel's band stays until it is idle. | The batches of matches 346 to 209. The loop 2,010 to 1,890. |
| **An update that its batch overwrites at the same stamp** is never in effect, so it is neither indexed nor matched unless a feed streams it. | The loop 1,890 to 1,770, after 48 for finding them. Only clients that send several updates in a millisecond gain. |
| **The first update after a match replaces the band**, so its slot can be prefetched. It was kept for being simpler. | Deferring 279 to 219, and the loop 1,970 to 1,990. In the benchmark below, deferring fell by a quarter, and the total did not. |

With all of these, the loop took 1,990 against 2,530, and 1,470 against 1,820. The later builds also had the [ticks of 4 ms](relay-ticks.md), which account for about 50.

`bench_node_benchmark` with `pilots` has the updates and scenes of one node of `steady`. Its processes differed by up to a quarter, so the table also divides by the writer's unchanged work. Four pairs, before the last row above:

| | before | after |
|---|---|---|
| scene loop and workers, cores | 0.195, 0.192, 0.161, 0.185 | 0.203, 0.166, 0.169, 0.141 |
| the writer's applying, cores | 0.128, 0.123, 0.104, 0.119 | 0.141, 0.113, 0.116, 0.095 |
| their ratio | 1.53, 1.56, 1.55, 1.56 | 1.44, 1.47, 1.46, 1.48 |
| `store` over applying | 0.48, 0.50, 0.51, 0.54 | 0.46, 0.51, 0.47, 0.52 |

Applying on the scene loop fell by a fifth there. The padding costs some of that: queries spent about 15% longer on refreshing vessels.

## `store`

| change | its own gain |
|---|---|
| Two calls of `memcmp()` followed narrow stores to the same bytes, and waited for them: a comparison of the thrust with zero, and one of payloads. | `memcmp()` 97 to 22 and 105 to 20, of which about 20 returned in the payload's own comparison. |
| A vessel's cached record, attributes and payload are prefetched. | In `steady` at scale 0.1, resuming encoders 118 to 24 and copies 284 to 190; in a second pair, neither fell. |
| The record of a vessel with one version is not read. | Look-ups in `steady` 367 to 207, in one pair. Most of those vessels were imported, so a long run gains less. |
| Nor are its memberships, which cannot have started before that version. Most removals are of such debris. | Updating memberships in `steady` at scale 0.15 241 to 95, and `store` 3,140 to 2,590, of which the rest is noise. |

Without the last row, `store` went from 3,390 to 3,110 and from 3,250 to 3,030 in `steady`. In `writes` it went from 1,380 to 1,390, 1,460 to 1,430, 1,060 to 1,000, 1,610 to 1,590 and **1,240 to 1,320, so no gain is established there.**
The same comparison of the thrust was in the writer's fitting of tubes. Without it, `memcmp()` on the main loops went from 44 to 13, and the fitting from 216 to 197.

## What failed

| attempt | result |
|---|---|
| Reusing the memory of RocksDB's write batch | Writing took 224 instead of 175 in `writes`, and 521 instead of 550 in `steady`. Committed and reverted. |
| A vector instead of a skip list as the memtable of shard state, which is only scanned | Writing 548 to 373, and flushes 296 to 487, which then sort. Committed and reverted. |
| Prefetching the buffer into which a long run is unpacked | Unpacking 214 to 191, 253 to 241 and 188 to 220. It was in the builds above, and was then removed. |
| Less compaction of the tubes | See below. |

A program replayed synthetic checkpoints of `steady` into a real store of 2 million imported vessels. In 1,000 s, one node's compactions took 41 s: tubes 20.5, heads 7.3, keyframes 4.8, state 4.0, definitions 3.4 and events 0.9.
So three nodes need 0.12 cores in the long run, and 0.18 in the first 100 s. For the tubes alone:

| CPU seconds after | 100 s | 300 s | 2,500 s |
|---|---|---|---|
| as they are | 2.6 | 6.7 | 50.5 |
| compressed upper levels, and a first level of 16 MiB | 0.6 | 2.7 | 49.9 |
| and twice the files in level 0 | 0.3 | 1.6 | 35.4 |
| universal compaction | 0.4 | 1.5 | 18.0 |

The second row would improve a benchmark of a minute and nothing else. The third saves 0.02 cores, but every look-up and listing would probe over twice the files. Universal compaction would in time
rewrite tens of gigabytes in one job, on the only compaction thread. None was kept.

Checked runs of `steady` at scale 0.05 and of `storm` at 0.04, before the last change to `store`, had no violation. Nor had `writes` at scale 0.1 and `faults` at 0.02 with all changes.
Simulator seeds 3,300,001 to 3,300,300 passed, and 3,301,001 to 3,301,100 with `--crowd`.

## What holds the rest

- The cost of a version in `store` is the same for runs of 50 and of 30,000, so it is instructions and not the buffer's cache misses. Streaming the versions through the passes would save at most 5%.
- An update still accesses eight objects on the scene loop. One record per vessel for the head, the index, the matcher and the members would remove three, but couples four modules.
- Every replica applies, matches and encodes every update.
