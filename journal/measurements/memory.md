# What drifts in a long run, and where the memory goes

## Problem

In ten minutes of `steady` at 36,000 players, memory grew from 7.7 to 10.7 GiB, the worst window was three
times as bad as in 30 s runs, and one login went unanswered. We suspected a leak, index merges, rehashing,
and bots whose world drifts.

## One instrumented run

16 nodes, 510 s, with metrics every 10 s, a profile of two cores throughout, and a heap profiler in one node.
None of the four suspects showed: deliveries and view sizes were flat.

| what grew | by | cause |
|---|---|---|
| RocksDB's cache | 1.6 GiB | It is bounded, and full after 150 s. |
| Request outcomes | 0.2 GiB | Bounded: they are kept for ten minutes. |
| Resident but not allocated | about 1 GiB | mimalloc never returns a huge page, so memory follows the sum of past peaks. |
| Scenes opened | 310 to 510 a second | Renewals begin after 100 s. All bots log in together, so they came in waves of up to 735. |
| Reads, checkpoints, compaction | 0.6 cores | More files to look through. |

CPU rose from 13.8 to 15.5 of 16 cores, so **a 30 s run understates CPU by 12%**. The first bad windows were the
waves of renewals; later ones came with a saturated machine, from which the host also stole 0.4 to 1.2 cores.
The report now has CPU, memory and steal time for each window.

The unanswered login was the bots' own, by our reading of the code. A logout that falls due while a bot is offline
ran right after the next login, before its landing. We computed about one per ten minutes, and saw one and two.

Two earlier observations remain unexplained. Six nodes met `landing` in two new runs of `capacity` (p99 92 and
96 ms up to 12,600 players). The stall of bots and servers together at 12,000 players has not recurred.

## The allocator

A loop without huge pages was busy 0.88 of the time, beside 0.78 to 0.81 for nodes with the same work. And in a
virtual machine, the first touch of a huge page stalls its thread for 8 to 16 ms.

| option | result |
|---|---|
| mimalloc with large pages | Fast, but returns nothing and cannot say who holds the memory. |
| jemalloc with `thp:always` | Returns memory: 245 MiB for 131 allocated, after an import. But it purges 4 KiB pages, and only a third of the heap stayed in huge ones. |
| jemalloc over our own region (chosen) | 97% in huge pages, prefaulted by another thread, and released whole. The same import leaves 400 to 450 MiB. |

Against mimalloc, in two pairs of 50 s runs of 15,000 players: 4.54 and 4.64 cores against 4.51 and 4.59, with
equal waits. That side also had the staged index filters, worth 0.02 cores there. **It cost memory in those runs:**
the import's peak was 24% higher, and 3 and 7% more remained. A page that holds one live object stays resident.
We accepted that for the release and the heap profile, and then shortened the decay time from 20 to 5 s, which
was not measured by itself. Releasing parts of sparse pages was not built: `khugepaged` would fill them again.

**Memory by owner.** Counting bytes in each structure would touch every module, and miss what nobody thought of. The node
instead reads jemalloc's sampled profile, and labels each stack by its innermost class. Unwinding takes 0.001 of 4.5 cores.
The first profile showed such an unexpected owner: 50 MB per node of buffers that an import had enlarged. They now shrink.

At full size, 4 s of profile then had no loop stall of 8 ms. But free parts of huge pages grew from 1.9 to 2.7 GiB in
four minutes, and no longer run at that size has shown where they stop. One arena for all threads took a small node from 182 to 151 MiB.
We did not adopt it, because the loop would share locks with compaction, which runs at idle priority.

An import once grew the heap to 15 GiB while the store thread was starved, so its replies now wait for the node's queued checkpoints.
We did not repeat that case. On a saturated machine the peak fell by 8%, and the import took 38 s instead of 29; on an idle one neither changed.

## Subspace explosion

At full size, 23,990 subspaces took the CPU of 204 (docs/performance.md), so there was nothing to fix. Comparing phases of one
run overstates their memory, since the caches are still filling; a run of `steady` grew just as much.

## Tombstones

They took 15 MB an hour per replica, without bound while history is pinned. A shard needs one only to choose
between `PARADOX`, `STALE` and `NOT_FOUND`; the write is refused either way.

- Varints or a B-tree make them smaller, but not bounded.
- A mapped file or a read of the store lets any client block a loop on the disk.
- Chosen: the shard refuses provisionally, and the gateway reads the removal and states the reason. A removal never
  changes, so the answer is the same as before, one read later, or `UNAVAILABLE` if that read fails. A cache of recent
  removals would save the read, but would make this path rare, and replicas would have to agree on its contents.

## The sleeper again

`sleeper_long` and its control at scale 0.01, three nodes each. MiB, averaged over five minutes:

| minutes | 0-5 | 10-15 | 20-25 | 30-35 | 35-40 |
|---|---|---|---|---|---|
| Keyframes on disk: sleeper, control | 1.9, 1.9 | 5.5, 4.8 | 9.6, 5.7 | 13.8, 6.2 | 15.8, 6.6 |
| Allocated | 202, 200 | 209, 206 | 217, 215 | 223, 222 | 223, 222 |
| Resident | 404, 397 | 443, 451 | 460, 477 | 487, 504 | 484, 500 |

Memory does not follow history, but we had expected it to level off after ten minutes, and it took thirty. Of the 21 MiB
allocated, about 11 belong to views and scenes, 3 to the orbit index and 3 to id tables; the sampling error of each is 2 to 3.
Our unverified explanation is that bots launch beside their sites, and first remove their distant vessels, which last about that long.

The other 59 MiB are mostly free parts of huge pages. On nodes this small, the new allocator is no gain: an earlier run
with mimalloc went from 360 to 445 MiB.

## History by itself

A cluster run cannot separate history from everything else that warms up, so `history_memory_benchmark` runs the module alone
in virtual time. Its first ten hours went from 17 to 24 MB allocated and from 31 to 58 MB resident, which looked like a leak.

- With equal rates of launches and removals, the number of live vessels is a random walk that is reflected at zero, so it rises.
  The benchmark now removes faster.
- glibc kept freed memory, probably that of index merges. The benchmark now trims, as the node's allocator does for whole pages.
- A heap profile showed the head index collecting removed ids. It drops them at its next merge, which makes a sawtooth of 4 MB.

The first two were changed together. History then grew from 28 to 351 MB, and resident memory stayed between 22 and 26 MB.

On a node, 11 times the keyframes (`sleeper_long_exact`) gave no more growth than the light run: 46 against 45 MiB resident,
of which 36 and 31 are free parts of huge pages. That remains open, and belongs to the allocator.

## Does a storm level off?

Runs of five minutes at full size grew from 11 to 18 GiB. We ran `storm` and `combined` at scale 0.35 for 20 minutes, with eight nodes each, side by side on a 32-core
machine (commit 4823fad, one run each). MiB on one data node:

| minute | 2 | 6 | 10 | 13 | 17 | 19 |
|---|---|---|---|---|---|---|
| Allocated: `storm`, `combined` | 904, 896 | 945, 917 | 998, 977 | 952, 959 | 1,005, 984 | 980, 977 |
| Free parts of huge pages | 259, 274 | 473, 512 | 610, 631 | 822, 808 | 828, 932 | 839, 910 |

Nothing leaks: allocated memory is level once the ten-minute retentions are full, on gateways too. The free parts of pages grew for about 15 minutes, to nearly as much again.
The run is too short to show that they stay there.
