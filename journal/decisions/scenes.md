# Scenes

## Problem

A gateway has thousands of viewers at thousands of different times. Each needs a complete landing,
live updates, replay and corrections from the past, and most of them should cost nothing.

## Who remembers what was sent

The options were compared on paper; only the last was built.

1. **A queue of versions per scene and member.** Simple, but a station seen from 500 subspaces is
   queued 500 times, and a feed that moves has to restore every position.
2. **One shared timeline, and the server tracks which intervals the gateway holds.** Each version is
   held once, but every eviction must be negotiated.
3. **One shared timeline that describes itself.** Each version carries the stamp of its successor.
   The server promises one thing: after sending a head, it reports the next write.

With the third, the gateway's copy is a cache. It may evict anything; replay is a fetch on a gap; a
failover turns heads into gaps; and a watch is a membership with no data, which is why tracking works
at 100,000x with no window to renew.

A wrong first draft ignored writes stamped after every window. A viewer that trails a live flight
then renews its scene and still takes the old head for the newest version. Such a write is now
reported once, without its version.

## Barriers and deferred matching

Matching all deferred updates before each barrier would undo the batching, since a node may see
hundreds of barriers a second. A barrier names its scenes instead, and only deferred vessels that meet
those are matched, after a filter on radial range. Corrections are flushed likewise.

## Crowded scenes

Each feed shrinks the radius alone, to its share of the member limit. That is too little when the
crowd is on one shard, or passes through over the window, so the viewer checks that its cut distance
fits and otherwise doubles the limit.

## Counts

From `view_test`, in simulated time. They are counts of work, not CPU measurements.

| case | result | without the technique |
|---|---|---|
| 21 coasting vessels in view for 300 s | 22 distance measurements | 6,300 at one a second (computed) |
| 200 vessels in view at 10 updates/s for 10 s | 7,206 deliveries | 20,000 |
| 4,000 landed vessels within 20 km, cap 256 | 577 vessels held | 4,000 (computed) |

The 20,000 was measured by accident. The near set was recomputed only when a vessel entered or left,
so a crowd that began to fly while already in view stayed near for ever. Updates now schedule a
ranking.

The cut distance was first that of the nearest vessel left out. One that approached at 2 km/s was
then inside the stated distance nearly all the time, which the comparison with a full scan reported in
1 of 160 seeds. It is now halfway between that vessel and the farthest one kept.

## Open

[The cost of views](../measurements/view-cost.md) covers 5,000 pilots at one station.
Small scenes make matching expensive
on the data nodes, and large shared ones make surveys expensive on the gateway; the rule that doubles
the limit of a scene that lasts under 4 s is a guess at the balance.
