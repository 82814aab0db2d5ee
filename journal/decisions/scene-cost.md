# What a scene costs in a large cluster

## Problem

With 612,500 players, [three fifths of the growth](../measurements/real-machines.md#where-the-time-went) in CPU per player was scene work. Each of 16 cells answers all 5,400 new scenes a
second, and matches its writes against all open ones. The aim was to halve that cost. **It fell by 17 to 23% with AVX2, which the real machines have, and by 28 to 35% with AVX-512, so that aim is missed.**

## Method

`bench_node_benchmark --benchmark_filter=third_of_cell` is one of three scene loops on such a node, with its query workers: 420,000 vessels, 23,000 updates and 1,800 scenes a second, 44,000 open scenes and 40 feeds.
It ran on a 32-core Intel machine with a load of 30 to 50, so the builds that a table compares ran at the same time. Differences below a tenth are noise. Figures are thousandths of a core, from profiles.

The real loops and workers took two to three times as long as the benchmark. Profiles of six of their nodes had about its shares, apart from wake-ups.

| work | before | bound by |
|---|---|---|
| searching the heads' segments | 45 | 12 cache lines per 16 rows, of which few pass |
| matching | 21 | by estimate, a fifth of a body's scenes per vessel |
| applying updates | 19 | cache misses |
| sorting the tables of scenes | 13 | 12 rows per change, also for scenes that last 50 ms |
| stale vessels and the flat table | 13 | cache misses |
| contact tests of queries | 7 | 12 tests for 3.5 members |

## Changes

| change | its own gain |
|---|---|
| **Quantized leaves.** The plane and radius filters read one byte per value, relative to the leaf's range. The rounding error widens the tube. The few rows that pass are transposed into full blocks for the phase filter. | search 49 to 35 |
| **Splits** by each dimension's share in the chance of a visit, a node test in four float lanes, and row indexes without a branch. Not measured apart. | search 35 to 25 |
| **A bounding volume hierarchy of scenes**, by direction and distance. A node is itself a probe, so the radius filter prunes with the vessel's eccentricity, where the old table had only its apsides. Each row has its interval. A scene that closes before the next rebuild does not count toward it. | matching 21 to 14; opening and closing 13 to 6 |
| **A feed's member limit** is at most its share plus 10, instead of an eighth of the whole. 48 feeds sent 3,120 members for a limit of 512, and now send 960. In a Poisson model the scene then covers 548 vessels at the median and 368 at the first percentile, as with 8 feeds before. | 141,000 members to 91,000 |
| **The phase filter follows tangents.** It had bounded only how fast two directions converge. | contact tests 12.0 to 8.7 |
| **Eccentric orbits have their own trees.** | search 26.2 to 23.7, and 26.6 to 25.2: near the noise |
| **The radius is tested where the chord crosses the plane**, for the rows that pass all filters. | contact tests 8.6 to 5.3, for 1 more in the search |
| **Equatorial trees keep the azimuth filter.** Quantized leaves had lost it, and a crowded equatorial shell took 156 and 376 µs instead of 103 and 208. | 90 and 183 µs there; none in `steady` |

Quantized leaves alone raised the contact tests from 7 to 12, together with the lower member limit, whose ranking they include. The three later changes won that back.

## Result

The totals include applying updates, and the benchmark's own scheduler. The load changed between the rows.

| layout, instructions | all | query workers | matching | opening and closing |
|---|---|---|---|---|
| a third of a cell, AVX2 | 183 to 143 | 59 to 34 | 24 to 18 | 14 to 7 |
| the same | 226 to 174 | 72 to 40 | 28 to 21 | 17 to 8 |
| the same | 219 to 181 | 71 to 42 | 27 to 23 | 18 to 9 |
| a third of a cell, AVX-512 | 191 to 124 | 59 to 30 | 23 to 15 | 15 to 6 |
| the same, before the last two changes | 171 to 123 | 52 to 32 | 21 to 15 | 13 to 5 |
| `steady`, AVX-512, before the last change | **208 to 210** | 40 to 31 | **22 to 23** | 1.6 to 0.5 |

So `steady` gains next to nothing: with 4,000 scenes its matching was already cheap, and applying updates is two fifths of the total. No run of a whole cluster compared the two builds.

## What failed

- **Highway's `Compress` with AVX2** copies its table of 1 KiB to the stack on each call. The development machine has AVX-512, and the real machines do not. There, matching was slower than before the
  change, 30 against 27, and the search gained a fifth. A profile of the real machines showed their instruction set only minutes before their build. A static table fixed it.
- **Thin radial shells.** A model of spherical caps said that leaves should be about 40 km thick. With that weight a query visited 117 leaves, and with 0.45 times that weight 79. The optimum is flat.
- **A time filter for the flat table**, whose flying vessels each have a tube of their recent past: 4.3 before and 4.7 after. It is in the history as "Filter the flat table's ended tubes by time first".
- **Fewer scene loops.** I expected the fixed cost per scene to dominate. A node took 350, 353 and 303 with three, two and one loops, so most of the cost follows the vessels. Each loop does send 6,600 messages a second.

## Not built

- **Fewer scenes.** By the workload's rates, about 500 of the 540 scenes per second and 60,000 players are landings, each at least 120 s of universe time after the last one. Reuse and longer windows
  can save only renewals.
- **A short first window.** The leaves that a query visits hardly depend on the window, and by estimate the additional renewals would add a fifth to the queries.
- **Skipping updates that stay in their tube.** A millimetre per second moves a vessel by 100 km in a year, and half of the scenes are further ahead than that.
- **Splitting the hierarchy by time.** The first split would gain a quarter, as does one by direction.

## What stands in the way

No part is now over a fifth. The search still tests about 4,500 rows to pass 200, because every plane through the scene has to be visited: phase cannot order an index that is queried decades apart.
The rest is cache misses of about 2 µs each time: the bands of stale vessels, their refresh, the flat table, the bands of deferred updates, and the scene's own records.
The real nodes also spent 14% of their workers on the past, which the benchmark hardly has. All scene loops of a node search the same files, and each discards the others' vessels.

One case got worse: a vessel against 20,000 scenes of 240 s that are all within 1° of the equator takes 38 µs instead of 24.
