# Landings in the past: reads, and two missed waits

## Problem

A landing in cold history should make a few reads per node. Nobody had counted them. And in the sleeper's
runs everybody else missed `landing`, with a worst window of 434 ms, and `replay` after the cold restart.

## Reads

`ColdReadTest` reopens a store and reads one past state of 20 vessels. One file holds them, and six newer
files hold other vessels. Blocks read from disk, by RocksDB's own count:

| keyframes per vessel | 100 | 1,000 | 10,000 |
|---|---|---|---|
| Each seek reads a block of every file | 127 | 180 | 177 |
| Bloom filters of the vessel prefix | 7 | 60 | 57 |
| And blocks of 32 KiB instead of 8 | 2 | 15 | 40 |

The first column is the same for 1 and 32 shards. I had expected the second seek per vessel, back to the chunk's first
segment, to be the cost. It is gone, but it only ever hit the cache. The cost was the files that lack the vessel.

**The count still grows with the vessels in view that were written after the landing's time.** Others come from memory.
Considered and not built:

- **`MultiGet` with a directory of chunks** makes three calls for any number of vessels, but reads as many blocks or more.
- **Keys ordered by time before vessel** do not bring a view together. Its vessels are in different shards, and every
  key starts with the shard so that a replica can be copied or deleted.
- **A second copy, ordered by orbit and time,** would take one read. It doubles the keyframes, which already exceed
  their budget.

## `landing`

The miss was not the sleeper's, the restart's or the disk's: it came in the warm run, before the sleeper woke. About 1%
of the warp ends took 300 to 490 ms. I first suspected the 500 ms batches of corrections on the data nodes.

A trace of each slow landing showed it assembled within 50 ms, and then idle for 330. It waits for the player's log time
to reach its barrier, on an alarm that fires up to 13 ms late. A write in those 13 ms recomputed the alarm. The barrier
was then in the past and left out, so the write's own deadline replaced it, which is 330 ms for a correction.
Such a write now wakes the viewer at once.

In four runs of 3,000 players, the worst window's p99 went from 434, 401, 109 and 442 ms to 90, 100, 98 and 100. One wait of
1,032 ms remains with seed 2, which had it before too. It is probably that run's one `NOT_FOUND`: a sync to a subspace
that the directory lacks is retried for a second before it is refused.

## `replay`

This one was the meter's; see [../bugs/test-changes.md](../bugs/test-changes.md#replays-of-updates-that-share-a-stamp). The clue was that it
lasted 20 s after the restart, which is how far groups trail each other. The worst window went from 156 to 193 ms to at most 82.
