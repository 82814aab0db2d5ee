# A landing costs what its view holds

## Problem

A landing at a site of 40,000 vessels took 21 times the CPU of one at a site of 250, and 49 times if the vessels had later writes.
Its scene tested all 40,000, and then repeated the query with smaller radii. In the past, every member was a read of the store.

## Method

Three nodes on five CPUs of a busy 32-core machine. 300 players, each on another day, warp and stop every 2 s at one site, 1,200 times in
all. The figure is the CPU of all nodes' threads per warp, less their idle rate. Then all vessels are removed ten years later, and the
players land again. Single runs; the figure for 250 vessels varies by about 0.4 ms between runs.

| build | 250 | 250, removed later | 40,000 | 40,000, removed later |
|---|---|---|---|---|
| 3f07c25 | 0.74 | 4.00 | 15.8 | 35.9 |
| Nearest-first query, and a cache of superseded versions | 1.14 | 1.81 | 2.42 | 8.88 |
| The three corrections below | 0.67 | 1.00 | 1.55 | 1.97 |
| The same with gateway and scene loops, beside other runs | 0.93 | 0.66 | 1.32 | 2.59 |

The first step's two changes show in separate columns: the query in the third, and the cache in the second. The corrections were not measured apart.
The ratio to 250 vessels is 2.3 and 1.4 in the last two runs. With later writes it is 2.0 and 3.9, so these runs do not prove the target of 3 there.

`tools/requests/landing_cost.py` now does this. Each measurement has 1,500 landings, of which the first 300 find the cache of superseded versions empty, and asserts each view's size. At 975f0534:

| machine | 250 | 250, removed later | 40,000 | 40,000, removed later | ratios |
|---|---|---|---|---|---|
| quiet, 7 CPUs for each site, data in memory | 0.82 | 0.96 | 1.48 | 2.47 | 1.8, 2.6 |
| the same at 16ea75fc | 0.75 | 0.98 | 1.74 | 2.48 | 2.3, 2.5 |
| busy | | | 1.39 | 2.22 | |
| busy, 2,400 landings without the first 300 | 0.96 | 0.91 | 1.54 | 1.21 | 1.6, 1.3 |

Against 250 vessels without later writes, 2.47 and 2.48 ms are 3.0 and 3.3 times. By the last row, all that later writes add is the first reads of the store.

## After a mass removal

That last conclusion was wrong: a profile of the case with later writes showed hardly a read of the store. It is in µs per landing, on a busy 32-core machine, with one run for each row but the first.

| build | ms: 250 | 40,000 | 40,000, removed later | scan of stale bands | search of heads | `memmove` |
|---|---|---|---|---|---|---|
| before | 1.21 | 2.23, 2.10 | 2.83, 2.52 | 93, 87 | 199, 188 | 195, 226 |
| Memberships in a double-ended vector; events refreshed first | 0.95 | 1.91 | **3.09** | 0 | **624** | 59 |
| And a landed scene searches the past first | 1.15 | 1.70 | 2.20 | 0 | 17 | 71 |

Closing a scene had moved the 300 newer memberships of each member. And the removals stayed stale for half a minute, in which every query scanned their bands. That had hidden the lasting cost: once all heads
of a site are replaced, nothing among them shrinks the radius, so a query visited every one. The ratio to 250 vessels without later writes is now 1.9, or 2.3 against the faster run of those, from 2.1 and 2.3. A busy
machine inflates the small site's figure, and no quiet run was made. About 0.3 ms of the 2.20 is the store's compaction of the removals.

## The query

| option | verdict |
|---|---|
| Abort a query above the limit, and search the radius from the inside out | Three or four trips to a worker per landing. Not built. |
| An exact nearest-neighbour search for landed vessels only | A second mechanism, and nothing for a crowd in orbit. Not built. |
| Shrink the radius during the search (chosen) | The query keeps the nearest vessels at the window's start in a heap, and makes new probes when their radius has fallen by a tenth. Landed leaves come nearest first. |

Searches now only copy candidates, and a worker runs all contact tests at the final radius. That removed the slices of large queries from the loop.

## What the profile showed next

I expected the cache to finish the case of later writes. It left 8.9 ms.

- **Each contact visited every table at the site.** A repeated version notified all observers of its vessel, 12% of the CPU, and their
  prefetches took 8% more. A contact that repeats a held range now notifies none.
- **The scene was too small for the view**, by inference from its 2.5-fold membership costs, so the viewer asked again with twice the limit. A tube that had just been closed was still among
  the heads, so its vessel counted twice. And closed tubes were rounded to 66 m, in a crowd whose view reaches 230 m.
- **By reading: one tube covered a parked vessel and its later drive or launch**, up to 25 km wide. Every such vessel met every scene at the site. A vessel
  that stays landed for 10 minutes now keeps an exact tube of at most 10 m.

## With an old, busy history

`old_history --scale 0.04`, three nodes on three CPUs, one unchecked run each, in the phase `warping`:

| server | cores | `landing` p99 at the site | of bystanders | deliveries/s at the site |
|---|---|---|---|---|
| 3f07c25 | 2.73 | 12,321 ms | 123 ms | 13,702 |
| this design | 1.72 | 115 ms | 102 ms | 35,402 |

A checked run of 56 s, beside four other loads, had no violation in 4,139 scanned cut views. It missed four waits, with a `landing` p99 of 295 ms.

## The charge

An account pays 2 ms and 4 µs per member, 4 ms for these scenes of 512. That was a ninth of the true cost, and is now twice it. The first
landing after the cache has expired reads the store for about 13 µs per member, which is not charged.

## Left open

- Tubes that an earlier release closed stay wide.
- In orbit, a coast and the burn that ends it still share a tube. A landing in the past of an orbiting crowd that has since dispersed loads all of it.
  Separating them would about double the closed tubes. Neither was measured.
- In orbit, the replaced entries of a head segment are scanned until it is merged.
