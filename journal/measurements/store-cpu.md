# The store's background CPU

## Problem

A 4 s profile at 42,000 players showed 1.75 of 14 cores in checkpoints, flushes, compactions and history
reads. In `writes` they took 4.5 of 12 µs per update. The aim was a third of that.

**My first wrong guess was that this profile showed the steady state.** Half of it was the one compaction
that follows the import. Averaged over two minutes the same threads take 8% of the server, not 12%.

## Result

Clusters of four nodes side by side on a 32-core machine, `steady --scale 0.15`, from 20 to 160 s. Each
column is one run. "Before" lacks some changes to the event loop, which these threads do not run.

| cores | before | after | after, checkpoints every 20 s | after, direct I/O |
|---|---|---|---|---|
| Checkpoints | 0.114 | 0.071 | 0.056 | 0.082 |
| Compactions | 0.048 | 0.021 | 0.018 | 0.024 |
| Flushes | 0.016 | 0.013 | 0.007 | 0.011 |
| Reads, with the orbit index's | 0.050 | 0.048 | 0.037 | 0.055 |
| Sum | 0.228 | 0.153 | 0.118 | 0.172 |
| The same threads in `writes`, µs per update | 4.2 | 2.3 | | 2.1, 2.2 |

That is two thirds of the old cost in `steady`, and 55% in `writes`: the aim is missed. The p99 waits were
equal in all four. p99.9 of `update_ack` was worse in `writes`, 300 to 390 ms against 160, at 28% more
throughput, and 96 against 59 ms in `steady`; in an earlier pair of `steady` runs it was 39 against 51. These
runs are too short for the old layout's largest cost, the rewriting of a full 64 MiB level of each table.

## Each change

| change | its own gain |
|---|---|
| Universal compaction for heads and state, small first levels for the tables that only grow, no compression above the last level, random triggers | Compactions 0.048 to 0.021 cores, together with the next row. |
| The record carries the encoder's state, so keyframes are appended and never read back | Flushed keyframes 2.0 to 0.4 MB per cycle and node, but heads 1.7 to 3.2 MB. No chunk is decoded by a checkpoint. |
| A cache of the records of all vessels with unexpired detail, instead of a copy of the last batch | Reads of detail need no record. Their CPU did not change measurably. |
| A proof of the error bound without Kepler's equation, for the first 5 s | Selection 139 to 76 ns per version, with the same number of keyframes. |
| A fixed-width code for consecutive updates of a burn | Encoding 355 to 230 ns and decoding 250 to 150 ns, on a saturated machine; 13.9 to 16.9 bytes. |
| One zstd context per checkpoint | 42 to 26 µs per definition. |
| Sorted batches | Not measured apart. |

## Tried and not adopted

- **Direct I/O for flushes and compactions** (committed and reverted). Allocating page cache is half of a
  flush in `writes`. But trailing players replay detail that is seconds old, which then comes from the disk.
- **Checkpoints every 20 s** save another 1.3% of the server's CPU, with no change in memory at this load.
  They double the log that a restart replays, and the unsealed versions of a saturated cluster. It remains
  a setting, `replication.checkpoint_interval_s`.
- **zstd level 3** for definitions takes 12 µs instead of 26, and 2% (bots) to 5% (source text) more space.
  Definitions are half of the growth, so level 6 stays.
- **Blob files** were not built. Each cycle would leave one small file for ever, unless garbage collection
  rewrote them, which is the cost that they are meant to avoid.

## What remains

An import still leaves one compaction of all heads, which runs within two minutes. It takes 0.35 to 0.5 of 16
cores for some seconds, at the lowest priority. A read of detail costs mostly a thread's wake-up and one
RocksDB lookup with cold CPU caches. A checkpoint's profile is flat.
