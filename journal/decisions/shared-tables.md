# One table per scene and subspace

## Problem

Every viewer had its own cursors. Crowds added two more mechanisms, bounds and samples, which saved 0.8 of the
storm's 6.4 cores ([crowd-samples.md](crowd-samples.md)). Lateness made all of it dearer, so a crowd that outgrew
the CPU took everybody's service with it.

Unless stated, the figures are single, unchecked runs on 32-core machines, of Clang builds without profile guidance
beside a GCC build of a7f2478. Hosts differed by up to half, so only figures in one row compare.

## Design

The viewers of one scene and subspace share rows of versions and positions. What took thought:

- **They do not share a time.** Each player's time follows their own shard's log. A table at the newest viewer's time
  would show the others a removal early, by its absence. A table per shard would multiply the work by six, or by 96 on
  a gateway-only node. So the table follows the slowest viewer. Only a landing, which has to be exact at its own time,
  moves it further, and a viewer that is then behind withholds membership changes for a frame. If one shard stalls, the
  viewers of the *other* shards leave for a new table, which needs no rule for excluding anybody.
- **Events are eager and updates lazy.** A table applies every event at its time, so any subset of its rows is consistent
  for two-vessel writes. That one invariant replaced the old rules on which departures could be staged with which versions.
- **No bitset over the table.** The plan was `visible & changed`. But a viewer has to remember which version its client
  holds anyway, as the base of the next difference. With entries for those, its memory follows the view and not the crowd.
- **Ticks are periodic.** The old code computed for each distance when it could next matter. Extrapolating offsets in a
  frame that moves with the scene is simpler and needs as few propagations, provided that the tolerance is loose while
  nothing is cut: at a fixed 0.4 m, a coasting view took 1,100 propagations in five minutes, where the test allows 300.
- **Cost is estimated from counts**, not timed. It only ranks tables, and a stopwatch would charge one for a preemption.
- **Two queues instead of deficit round robin.** After sharing, a crowd member's frame costs about twice a bystander's,
  most of it the send. Equal shares would cut both. Degraded views therefore queue in a lower class.

## Steps

`storm_cost`, as cores above the load before the storm:

| | this design | a7f2478 |
|---|---|---|
| shared tables and differences | 5.6 | 5.2 |
| and jumps without a pass, with differences on feeds | 3.1 | 5.0 |

**The first version saved nothing.** We had pictured a few docks a second. The traders launch and remove about 50
visitors a second beside the station, and each made all 5,000 viewers rank 5,500 rows in their next frame: 3.2 cores.
Limiting passes to one per tick would have delayed launches, and sharing a pass would only help viewers with one focus.
A viewer now keeps 20 rows on each side of its cut, and passes fell to under 3% of the server's time. A SIMD scan was
then no longer worth its code.

**`steady` got dearer.** In the first profile, frames took 9.7% of 16 CPUs against 6.5%, and feed intake 8.6% against
5.7%. We had dropped `RunPrefetcher` for having no measured gain, and the misses moved into `on_write`. With a
simpler prefetch by levels, intake fell from 8.9% to 7.4% of the busy time, against the release's 6.0%. In `steady` a table
has little more than one viewer, so sharing saves nothing there, and its extra level of pointers costs. Longer
ticks for quiet tables, and skipping the location of an update that continues its motion, are estimated at 2% and 1% of the
server; neither is built.

**Landings starved on a saturated loop.** During the login ramp on a slow host, 10,000 landings queued for up to 20 s,
where the release had none. Two causes:

- Every confirmation woke every pending landing, in the class that also loads scenes. A landing now sleeps on its own
  subscription. That alone did not end the backlog.
- Feed input shared a class with frames. It waited, so the credit windows shrank, so scenes loaded slowly. Frames are
  the work that gets cheaper when it is late, so feeds now have their own class and twice the share.

Deliveries at 54,000 players of the ramp were 178,000 a second before the second change and 390,000 after it, on two slow
hosts; the release had 551,000 on a third. **The backlog still forms** with admission control off.

**Arrivals missed `update_delivery`**, at a p99 of 170 to 205 ms against the release's 102. Counters showed that half of
the near deliveries then were of vessels that had only just become near: in a forming crowd the order changes with every
frame. Keeping rows near until the next tick gave 168 ms. Vessels now also enter as near between ticks, as they did before, which gave 92 ms.

## Bytes

A player in the storm receives 45 kB/s, down from 125, against a target of 40. By counters in the writer:

| | share of the bytes | bytes each |
|---|---|---|
| launched vessels entering | 27% | 243 |
| far differences | 26% | 43 |
| pilots crossing the cut inward | 18% | 277 |
| near differences | 17% | 37 |
| events, mostly the station's with its ports | 12% | 403 |

Whole versions are over half, and 128 bytes of each are random payload. Differences for attributes would save about a tenth.

Later, with the storm's 5,000 arrivals and 500 traders alone on four nodes, one run each:

| | kB/s |
|---|---|
| before | 42.9 |
| events as differences, and bases kept for 256 departures from a cut view | 38.7 |
| and only the cargo of a trade's attributes | 37.0 |

By counters, two thirds of the first step are the events. We expected most entering pilots to be returning ones; 31% were, at 82 bytes
instead of 275. Launches are now the largest part. Leaving far ones to the tick would drop many, but 0.1.0 promises them with the next frame.

## Bugs

- A vessel that moved 45 m stayed in a view whose cut distance was 3 m until the next tick. A jump was 0.4% of the view
  *radius*. It is now 0.4% of the smallest reach, plus what the change of velocity explains.
- [../bugs/bugs-found-by-simulation.md](../bugs/bugs-found-by-simulation.md) has those that a second reading found.

In 1 of 224 further seeds, the comparison with a full scan reported a vessel as misplaced for 1.05 s. As in
[../measurements/view-cost.md](../measurements/view-cost.md), it recedes at 2 km/s with the cut distance following it, so it is right only between two samples
([../bugs/test-changes.md](../bugs/test-changes.md#with-shared-tables)).

## Left

- Exactness is per table: one viewer's missing target makes the others incomplete too.
- A replayed jump of a far vessel waits for the tick.
- Pending landings had no cap; see [crowd-isolation.md](crowd-isolation.md).
- Degrading views cannot help once the writes themselves saturate a node.

## Result

With profile guidance and three alternating runs, the storm adds 0.60 of what it did, and `steady` takes 0.99: what this design
loses there, [../measurements/cost-per-node.md](../measurements/cost-per-node.md) about makes up. `src/view` has 7,200 lines against 7,000, with feed credit,
degradation and the definition cache added; it did not get smaller.
