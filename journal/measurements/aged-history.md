# A universe with 30 days of history

## Problem

No cluster had run with more than an hour of history. At full size, 30 days are about 300 million closed tubes and as many
tombstones, and every start read all of them.

## Aging

| option | verdict |
|---|---|
| The real bots and nodes in the simulator | Exact, but an update takes a server 50 µs or more, and each player sends 4.8 million. Not built. |
| Write a backup and restore it | Works for any node count, but the store then has the shape of one bulk load. Not built. |
| The bots' generators, appended directly to `ShardHistory` | Chosen: about 2 µs per update. The record checker accepts the result, once separations were written as pairs. |

The bots launch as many vessels as they remove, so over 30 days a random walk would triple the live ones. That is no cost of history, so the tool caps them.

## Before and after

67 players, on a heavily loaded 8-core machine. Before is one run, and after is in [history.md](../../docs/history.md#an-aged-universe).

| before | 1 hour | 30 days |
|---|---|---|
| CPU, cores | 0.30 | 0.30 |
| Peak memory, MB | 313 | 927 |
| `landing` p99, ms | 84 | 104 |
| Three restarts, s | 1.6, 3.1, 2.5 | 1.6, 23.6, 1.6 |
| Rebuild, s | 1.2 | 28.5 |

A run at four times the scale on a quiet 32-core machine was lost to a commit that did not build there, and was not repeated.

## The slow restart was not the one I expected

Reading all tubes cost memory at this scale, but hardly any time. With that fixed, one restart in three still took 14 s. I blamed a
compaction left over from the aging; a profile showed snapshots.

**Cause.** A restarted Raft log began at the replica's checkpoint. After a clean stop of all nodes their checkpoints differ by a few entries,
so the new leader sent a follower the shard's whole history. **Fix.** A checkpoint also logs the entries that another member lacks.
Keeping whatever older entries recovery finds would have been free, but they may precede a snapshot that contradicts them. Ten restarts took
1.4 to 17.3 s before and 1.4 to 1.9 s after. **Test.** `RestartOfAllNodesNeedsNoSnapshot`.

## A rebuild that never ends

Snapshots that share a sender's bandwidth all take longer than its retained log covers, so each is followed by another. By calculation that begins
near 30 days at full size. In a scaled-down simulation, eight shards had installed 60 snapshots after 30 s, and had not caught up. A receiver now continues only its
largest transfer once it has staged 1 GiB, and they install eight. An installation also blocked all checkpoints, and now yields. `LargeSnapshotTest` covers both.
A single shard that outlasts the retained log would still never finish; that needs incremental snapshots.

## The orbit index

| option | verdict |
|---|---|
| Query the tubes in RocksDB | Needs no start-up work, but a seek per shard and duration class for each query, and has no spatial filter. Not built. |
| Load time ranges on demand | Warps land anywhere, so it costs the same. Not built. |
| Keep the files, with a journal in the store | Chosen. A random writer id in each position tells a replaced store from a continued one. |

Each new file spans all universe times, so every query searched every file. A leveled tree would rewrite a tube about 30 times, by my estimate. Splitting
pairs of overlapping files at their median rewrites it once per doubling. CPU per query in `bench_index_benchmark`, one run each:

| history | files | without splits | with them |
|---|---|---|---|
| 1 day | 8 | 269 µs | 133 µs |
| 30 days, a sixteenth of the tubes | 217 | 962 µs | 61 µs |

Half of what remains is the scalar scan of a leaf's rows.

## Smaller changes

| change | effect at 30 days and 67 players |
|---|---|
| Tombstones leave the heads table | A start reads 25 KB of it instead of 4,390 KB. |
| Ended memberships are keyed by duration and time | A listing reads two buckets per class instead of every removed vessel. Tested, not timed. With the tombstones, the two tables grow by 4%. |
| Partitioned RocksDB indexes | With a 512 KiB cache, a random read of keyframes takes 65 KB instead of 81, and of a definition 15 KB instead of 24. CPU did not improve: 61 and 18 µs instead of 50 and 17, one noisy run each. These files have 16 MB; the index of a full-size one is eight times as large. |
| 2,048 open table files instead of 512 | Not measured: this store has about 200. |

## Larger scales

Two attempts to age 661 players for 30 days on a 32-core machine hit my timeouts of 15 and 12 minutes. Between them I stopped the saves of the orbit
index from flushing the shared store; I did not time that by itself. With 331 players the tool keeps only 7 cores busy, for a reason that I have not found.

With 661 players, one day took 1.13 to 1.24 times the memory of one hour. With a cache of 16 MiB instead of 128, both ages of 331 players peaked at
about 436 MiB, so the scenario now scales the cache down.

**The CPU ratio rises with the scale:** 1.05 with 67 players and 1.25 with 331, where deliveries are also 1.11 times as many. More than half of the rise comes
in the first day. I suspect the reads and replay of recorded vessels, but the one pair of profiles was spoiled by other load.

## Queues and tombstones

The tube journal and the upload queue erase each record within minutes, but in a leveled table a tombstone lives until it reaches the last level. By my
estimate, a start at full size would skip 2 million after 30 days. Both now have a table with universal compaction. I did not time the change. Cleanup's
compaction first omitted that table, which `FilesShrinkOnceTheFloorHasPassedTheHistory` found. Listings still skip the tombstones of ended memberships.
