# CPU of the durable write path

## Problem

`writes` cost about 20 µs per update over three replicas, against Valkey's 15. In the profile, the
event loops had 47%, checkpoints 29%, index builds 14%, the log 6% and RocksDB flushes 4%. The top
symbols were cache misses, not computation.

## Changes

One run each on a 32-core machine, with a 10 s window. Each row includes those above it. Runs of one
build differ by up to 20%, so only the total is established.

| change | µs per update | gain |
|---|---|---|
| none | 22.8 | |
| Index a backlog of updated vessels only when a query needs it | 18.2 | 4.6 |
| Decode 32 commands, then prefetch their heads one pointer level at a time | 16.6 | 1.6 |
| Prefetch a checkpoint's versions, and copy no shared pointers | 14.0 | 2.6 |
| Read and write chunk bits a word at a time | 13.7 | within noise |
| Resume a keyframe chunk's encoder instead of encoding the chunk again | 16.0, under `perf -g` | none shown |

Three alternating runs of the first and the last build, with a 20 s window and no profiler: 23.4,
18.7 and 20.0 before; 13.8, 13.4 and 13.7 after.

The first change has a price. Above 16,384 stale vessels, a replica used to re-index without pause,
though each vessel was stale again before anything read it. Now the first query after such a period
waits until the backlog is indexed, in slices. That wait is not measured.

## Tried, without an established gain

- Huge pages for the allocator: 20.3, between runs of 22.8 (profiled) and 20.2 without.
- Reusing the buffers of the write-ahead log and of the replication outbox: 13.0 in one run. Not
  merged. Delaying the allocator's decommit as well: 12.7.
- Measuring on an overloaded 8-core machine. At a tenth of the rate, the cost per vessel and
  checkpoint dominates, and the profile points at RocksDB instead.

## Second pass

The plan was to encode a version into its chunk when it is superseded. That would put the encoder's
state, several hundred cold bytes per vessel, and its arithmetic on the event loop. Instead the loop
appends the superseded update to one buffer per vessel: its motion, its attitude, and the payload words
that differ from its successor's, about 100 bytes instead of 370. The next update reuses the old head's
allocations. Differences point backward because queries start at the head. A checkpoint takes the
buffers and encodes them in the background.

`writes`, three clusters at a time on one 32-core machine, which makes each dearer than it is alone.
One run each; only figures in one column compare.

| change | µs per update, first machine | second machine |
|---|---|---|
| none | 19.2 | |
| aligned rounds ([../decisions/replication.md](../decisions/replication.md)) | 19.1 | |
| packed updates, prefetched sessions and accounts, calls in a deque | 16.3 | 14.4 |
| `O_DIRECT` log, shorter log retention, checkpoint cache | | 12.2 |
| update encoding without varints, among many other commits; under `perf -g` | | 12.5 |

Each change by itself, from its own functions in the profiles of the third and the last row:

| change | µs per update before | after |
|---|---|---|
| `O_DIRECT`: the log thread, which mostly allocated page cache | 2.1 | 0.3 |
| checkpoint cache: reading records and keyframe chunks | 1.0 | 0.2 |
| update encoding: decoding on three replicas | 0.50 | 0.33 |

The cache also took the read thread's version reads in `steady --scale 0.5` from 0.19 to 0.09 cores.

**Varints a word at a time** were in the 16.3 µs build, and were dropped. Decoding still took 170 ns per
command, because each varint's position depends on all before it.

**Memory.** Importing 1,000,000 vessels took 16 nodes to 15.6 GiB, which the allocator kept: each
replica held ten seconds of definitions, and two or three intervals of log entries. A shard now
checkpoints after creating 1 MiB, and the leader tells followers what every member has stored. With
2,000,000 vessels and 30,000 players the peak is 8.7 GiB. There is no back-pressure: an import that
outruns compression still accumulates.

**Tail.** Log compaction (7 ms for all groups) now runs per group, idle vessels are packed in slices, and
captured versions are freed in the background. No checkpoint task reaches 2 ms in a profile at that size.
Applying a round does, several times a second per node; half of it is the scene server's observer. The
longest stalls, of 10 ms, were single page faults on fresh huge pages.

## Third pass

`writes`, unchecked, two clusters at a time on a 32-core machine, the `release` preset, under `perf -g`.
The last two rows are from another such machine, and include the cheaper archive of the same day.

| build | µs per update | thousand updates/s | event loops, µs | checkpoints and RocksDB, µs |
|---|---|---|---|---|
| before | 12.2, and 12.4 without `perf` | 345 | 7.3 | 4.5 |
| direct frame decoder, `IdMap`, heads overwritten in place | 11.3 | 401 | 6.2 | 4.6 |
| payload patches, no atomics, no bands in a backlog, call ring | 6.0 | 636 | 3.6 | 2.3 |
| faster detail coding, sorted batches | 5.6 | 646 | 3.5 | 1.8 |

Each change by itself, from its own functions in those profiles, over three replicas:

| change | functions | µs before | after |
|---|---|---|---|
| payload patches | AES-GCM, `send`, `recv`, `memmove`, the log thread | 2.2 | 1.0 |
| their price | encoding and applying patches | 0 | 0.25 |
| no atomic operation on a head | `VersionRun::append_update` | 0.67 | 0.18 |
| no orbit band during an index backlog | `TubeIndex::mark_stale` | 0.30 | 0.04 |
| `return std::nullopt`, because GCC clears a whole `v1::Error` for `return {}` | validation | 0.10 | 0.04 at most |

The decoder, `IdMap`, heads in place and the call ring were not measured apart. Part of the total is no
saving per update: a checkpoint has a cost per changed vessel, which a higher rate divides further.

**Wrong guess: that uncontended atomics are free.** The first version of overwriting a head copied its
shared pointer to test for other owners. That function became the largest of our own on the loop,
presumably because a locked instruction waits for the earlier stores that missed the cache.

**Payload patches.** A quarter of the CPU was proportional to the bytes of a command, and 120 of its
about 240 bytes repeated the previous payload. The gain is that of the reference workload, in which 8 of
128 bytes change. A payload of which more than half varies is sent whole.

| base of a patch | problem |
|---|---|
| The previous update, resent whole on a mismatch | The resent update would overtake later ones. |
| The leader's applied head | Queued requests and mailbox messages may change the head first. |
| A replicated template per vessel | One more table to look up, checkpoint and expire on each replica. |
| Any of the connection's updates since a confirmed one (chosen) | The gateway keeps one payload per piloted vessel. |

The simulator's payloads had random sizes, and so hardly met a patch. They now mostly have one size. A
planted bug that corrupts one patched byte fails 10 of 10 seeds.

**Without a gain:** delaying the allocator's decommit by 20 s (11.3 µs with and without).

**In `steady`, little of this arrives.** Applying took 4.6 µs per update and replica before, and 4.3 after.
An entry there has about 15 updates of different players, and each table is cold again after 8 ms of
other work. A quarter of it is the scene server's observer.

## What remains

Of `writes`: applying 35%, checkpoints 19%, the gateway and the shard link 10%, RocksDB flushes and
compactions 9%, page faults 9%, TLS and sockets 8%. Each replica still fits tubes, selects keyframes
and codes chunks. Only the leader could do so and replicate the results, at the price of a second kind of
log entry.

## Listings after an import

A listing propagated every vessel created since the last checkpoint, on the event loop: 190 ms at
p50 after an import of 2,000,000. Those vessels are now in a B-tree by owner and by body, and the scan
ends with the page: 5.2 ms. The import itself went from 12.7 to 12.9 ms per 1,000 vessels.
