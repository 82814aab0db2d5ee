# Filtered listings, closest approaches and privacy

## Problem

A map of 200,000 vessels took over 90 s to list, because a client had to read all to show a few.

## Filters

| option | verdict |
|---|---|
| Filter the scan of memberships | It reads every version at the body. Kept for an owner's fleet. |
| Memberships by kind | Released data needs a migration, and orbits are not covered. Not built. |
| The tubes in effect at the time (chosen) | The past, legs and escapes are there already. A head's tube gains its kind; a closed tube has none, and the head tells it. |

Pages are in id order and the index is not, so each page scans again and keeps the lowest ids. The first version passed every entry at the body to the scan, 120 bytes each.
The second prunes the trees by distance and inclination, and tests 3 bytes per row for the kind and the slot, and then the key's columns.

## Approaches

The index holds what really happened after the player's time, so an ordinary query of the next hours would reveal the future, and miss what the player's own versions predict.
The search runs the probes of the next hours against the tubes that contain the player's time. The keys hold for all times, so the filters did not change.

- A fitted tube bounds the position and not the velocity. Any pruning by it would make the answer depend on later writes, so each such vessel is read. That is the slow case below.
- The legs of a superseded plan are in no tube. Counting only those of heads would reveal which plans are replaced later, so other vessels count until their next leg.

## Results

2 million vessels, all around the Earth with a periapsis of 200 to 1,200 km, which is denser than `steady`. Three nodes on a 32-core machine with a load of 40 to 50, no profile guidance,
30 requests each in one run (`subspace-game-requests --vessel-count 2000000`). Cells are the median and the slowest in ms, and the CPU of all nodes per request.

| request | first version | with columns, two runs |
|---|---|---|
| a page of 1,918 stations | 72, 97 | 9, 23 and 9, 17 |
| a page of 501,043 ships | 80, 109; 88 | 27, 36; 45 and 18, 34; 37 |
| a page of 848 by inclination | 167, 254; 168 | 7, 16; 23 and 4, 11; 13 |
| a page of 2,678 by altitude | 54, 94; 41 | 23, 37; 42 and 15, 24; 31 |

| approaches | exact test for each candidate, two runs | after a test from one propagation |
|---|---|---|
| 1 h, 10 km | 46, 83; 37 and 56, 89; 70 | 27, 44; 47 |
| 3 h, 10 km | 107, 178; 95 and 129, 228; 126 | 52, 114; 72 |
| 12 h, 100 km | 1,313, 2,252; 1,430 and 1,213, 2,773; 1,513 | 664, 1,706; 971 |
| 3 h, 10 km, in the past of 10,000 moving vessels in one shard | 539, 833 | 433, 458 |

The last run had a lower load (35), which explains part of its gain: the unchanged listings took 20 to 40% less CPU in it.
Every page was compared with brute force, and in the first and last runs one search of each size. The last two rows miss the aim of 100 ms. Each node filters all vessels that it holds but answers for a third of them;
a mask of slots before the filters would save that.

The charges are estimates from these runs: 2 ns per row, 25 ns per entry, 50 µs per probe, 0.75 µs per first test, 1.5 µs per exact test and 10 µs per version.

## A shrinking radius

With byte-quantized leaves, the search of 12 hours within 100 km still took 589 ms: it tested every vessel within 100 km to return ten.

| option | verdict |
|---|---|
| A narrow search first, and the wide one if its page is not full | The narrow radius is a guess, and a sparse universe pays twice. Not built. |
| Shrink to the `limit` nearest tubes | Wrong: a tube's vessel may be unlisted or superseded, which only its version tells. |
| Shrink to twice as many, and repeat with the full radius unless the verified page is full and strictly inside (chosen) | The answer is the same. Both scans are charged. |

Two pairs of clusters side by side, 2 million vessels, 30 requests each, at a load of 60 to 74 on 32 cores, during compactions. Cells are as above. The fixed radius of the first
pair is a build of 15 minutes earlier; in the second pair only the radius differs, and a profiler ran for 3 s of the shrinking one.

| approaches | fixed radius | shrinking |
|---|---|---|
| 1 h, 10 km | 22, 51; 35 and 31, 119; 40 | 39, 77; 39 and 28, 62; 29 |
| 3 h, 10 km | 50, 90; 67 and 79, 272; 121 | 68, 184; 118 and 73, 122; 73 |
| 12 h, 100 km | 589, 1,700; 797 and 832, 2,256; 853 | 195, 472; 250 and 379, 1,403; 391 |

In the first pair, two shrinking searches of each size were compared with brute force, and equal it.
The short searches differ by noise. The long one takes a third to a half of the CPU, and **still misses 100 ms**. The largest item of its profile is `Conic::propagate`, for the first
test of each entry that passes the probe of a four-minute arc, whatever the radius. A search is one job per node, so dividing its arcs among the query workers would cut its latency too.

## The orbit's shape before its phase

In the search of 12 hours, `Conic::propagate` and the setup for it took over 40% of the samples. A probe covers four minutes, so it passes any orbit that crosses the arc's plane within kilometres of its altitude, and
for an eccentric one within hundreds. `SampledArc` has the searching vessel's arc as eight chords. It finds where they cross the other orbit's plane, and compares the two radii there, from one state and without Kepler's equation.

One run each of 30 requests, 2 million vessels, at a load of 33 (before) and 46 (after) on 32 cores, with a profiler attached to the last row. Cells are the median and the slowest in ms.

| approaches | before | after |
|---|---|---|
| 1 h, 10 km | 31, 71 | 12, 41 |
| 3 h, 10 km | 62, 100 | 28, 57 |
| 12 h, 100 km | 246, 657 | 99, 306 |

A second run after the change, beside two benchmark scenarios and other builds, gave 25, 45; 104, 168; and 123, 640. The unchanged listings took 1.4 to 2 times as long in it as in the run before the change. One search of each size was compared with brute force, and equals it.

So the median is near the aim, and **the slowest still misses it**. The index's SIMD filters are the largest part of what remains. They run over all vessels of a node, which answers for a third of them.

## Privacy

Both flags are in the access policy, so they need no read of the owner's account, and have a history like any attribute. A gateway holds a second encoding without the cargo, and chooses
per reader. Groups do not count, because a change of membership would have to send versions again.

Leaks that a review of the paths found, each with a test:

- A trade checked the host's stock before the buyer's payment, so a buyer without goods could measure the stock for free. And the message stated it.
- A page's cursor was the id of its last candidate, which may be unlisted. A player's cursor now falls back to the last returned vessel or to the end of a slot; if neither advances, the gateway reads on.
- A listing by body states each owner, so hiding only the listing by owner would hide nothing.
