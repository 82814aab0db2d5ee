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

## What remains

Archiving 26%, applying 21%, `memmove` 11%, varints 6%, allocation 5%; the shares overlap. No single
item reaches 7.9 µs. The likely next step is to encode a version into its chunk when it is
superseded, while it is in the cache. That would also free most of the 10 to 12 GiB that this
scenario holds, but scenes would then have to decode recent versions.

## Listings after an import

A listing propagated every vessel created since the last checkpoint, on the event loop: 190 ms at
p50 after an import of 2,000,000. Those vessels are now in a B-tree by owner and by body, and the scan
ends with the page: 5.2 ms. The import itself went from 12.7 to 12.9 ms per 1,000 vessels.
