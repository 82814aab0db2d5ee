# The orbit index

## Problem

A scene needs every vessel that comes within about 30 km of a focus during a window, often years after the vessels were written. A full scan of 900,000 low orbits takes 430 ms, and 1,200 queries arrive each second. An earlier prototype took 0.21 ms on mixed orbits (710x its scan) and 1.0 ms on a crowded equatorial shell (31x).

## Design

- **Contact test.** Conservative advancement: each step is shorter than the time in which the gap could close. Neighbours get a tidal bound on their relative acceleration. Fixed-step sampling would miss a grazing crossing.
- **Trees.** K-d trees over orbit normal, inverse periapsis, inverse apoapsis and start time, with 64 entries per leaf. Each body and duration class has its own. Landed vessels have trees over body-fixed position.
- **Filters**, 16 rows at a time. *Plane*: the query's chord comes near the plane. *Radius*: the conic equation holds in the query's direction. *Phase*: the mean direction is near the query's, with a margin that grows only with the difference of their angular velocities. *Azimuth*: a cheap form of the phase filter for equatorial queries.
- **Mutation.** Heads and the past share one log-structured stack of levels. A level lists the vessels that it replaces, so there is no hash table over all vessels, and the loop only exchanges pointers.
- **Scenes** use the same filters with the roles of row and block exchanged.

## What each stage gains

One stage removed at a time, 30 s window. Each cell has microseconds (range of three alternating runs) and the mean number of contact tests. The machine had a load of 5 to 7 on 8 cores, so differences below 1.5x are noise; the counts are exact.

| variant | mixed, 900,000 | equatorial, 200,000 | transfer, 100,000 |
|---|---|---|---|
| all stages | 83-131, 5 | 116-173, 43 | 38-65, 9 |
| no tree | 1443-2763, 5 | 300-421, 43 | 104-134, 9 |
| no plane filter | 86-149, 10 | 121-221, 71 | 105-134, 107 |
| no radius filter | 90-149, 20 | 133-191, 110 | 300-391, 379 |
| no phase or azimuth filter | 221-307, 404 | 3753-4185, 9445 | 42-58, 26 |

The true matches are 1.7, 8.3 and 1.0. Each population depends on a different stage.

## Changes tried, in order

| change | result | kept |
|---|---|---|
| azimuth filter | equatorial 296-350 to 222-247; mixed 81-129 to 123-162 | yes: players fly in the equatorial shell |
| prefetching two leaves ahead | equatorial 218-241, mixed 121-134: within noise. The guess that memory latency dominated was wrong. | yes |
| leaves of 32 or of 128 | equatorial 242-286 and 207-288, against 174-277 | no |
| joining two half vectors in registers instead of through memory | equatorial 202-236 to 173-229; mixed 108-126 to 122-176 | yes |
| probes half as long, 240 s window | mixed: 75 contact tests instead of 141 in the same time; equatorial 209-321 to 326-369 | no |
| more splits on the normal (extent 0.04 to 0.015) | transfer 38-65 to 29-33, equatorial to 112-121; mixed at 240 s went from 312-405 to 376-498 | yes |

Phase is not a tree dimension: two orbits that differ by 2 m in height drift 100 km apart in a year, and queries span decades.

## Result

117-119 µs on mixed orbits (3,600x the scan) and 135-143 µs on the equatorial shell (640x); docs/orbits.md has the full table. The ratios overstate the gain, because this scan costs 470 ns per entry and the prototype's 165 ns. In absolute time the index is 1.8x and 7x faster than the prototype, on other hardware and with independently generated orbits. A build takes 0.9 µs per entry.

## Misses and limits

- Replacing a vessel in flight takes 140-170 ns; the aim was tens. Computing its key lazily would improve only the benchmark, since at 1,200 queries a second nearly every key is needed before it is replaced again.
- Segments of the past stop growing at 524,288 entries, and a query tests the roots of each, so its cost grows slowly with retained history. Queries on the past have no benchmark yet.
- The contact test stops after 4,096 steps and reports a possible contact. Day-long windows against orbits through a body's centre gave matches that the filters excluded, so the long-window test first left out orbits that impact. A review found that weaker than necessary, since it dropped their flight before the impact too. The test now ends their tubes at impact, as `make_tubes()` does, and still requires equality with the full scan.
- Probes were first limited by bisection depth, which would have turned the query of a very fast focus into a full scan. They are now limited by count.

## Cold caches

In a cluster, a scene query took 127 µs among only 225,000 vessels, 90 of them in the filters. The benchmark above keeps much of its index in the cache, and a node does not. A block that passed one filter missed on the next one's columns, one block at a time. `bench_index_benchmark` uses the world of `steady` and evicts the caches first. Two runs each on a saturated 8-core machine, in µs:

| variant | one scene among 400,000 vessels | 128 vessels among 15,000 scenes | kept |
|---|---|---|---|
| all filters on one block at a time | 134, 127 | 517, 654 | |
| each filter over all blocks, prefetching exactly its columns | 88, 90 | 375, 397 | yes |
| the same without prefetching scenes | | 459, 527 | no |
| fewer splits on the normal (extent 0.05), for 125 s windows | 97, 98, beside 73, 86 | | no |

Collecting blocks one by one at first cost as much as the stages saved in matching; a table now keeps its list ready to copy. Both costs grow with the square of the population. The second pass of `find_bands()` also lost its branch, which was not measured.

## Queries during a flood of updates

**Problem.** `writes` had no viewer, so nothing read the index. With ten warping viewers an update cost 10.2 µs instead of
6.3, and landings took 2.4 s.

**Cause.** Above 16,384 stale vessels, updates got no orbit band, to save 0.26 µs each. So a query could rule out none of
them: it refreshed the backlog, and then all 16,384 that remained, while updates made them stale again. Every query thus
rebuilt the index of all flying vessels. Refreshes took 6.6% of the CPU, and the merges that they caused 7.1%.

**Fix.** Every update gets a band, and a query refreshes only the vessels whose bands it meets. It scans all bands, so it
also owes one refresh per 2,048 of them: frequent queries shrink a backlog, and rare ones leave it. That ratio is an estimate.
Refreshes and merges now take 1.4%, and bands 5.7% instead of 1.6%, at `-O1`. Matching writes against open scenes takes 5.6%.

`writes --scale 0.5`, alternately, on a heavily loaded 8-core machine, at `-O1`:

| | µs per update | `landing` p99, ms |
|---|---|---|
| before | 14.8, 12.9, 13.4 | 590, 918, 754 |
| after | 10.9, 11.1, 9.0 | 451, 143, 152 |
| without viewers | 9.8 before, 8.2 after | |

The rates differed, from 93,000 to 379,000 updates a second, and a higher rate lowers the cost of checkpoints. The profile
is the better evidence. `TubeIndexTest` bounds the refreshes of one query.

The scenario had put all 96,000 vessels at two sites, where a viewer measures a crowd instead of the index. It now has 2,000.
