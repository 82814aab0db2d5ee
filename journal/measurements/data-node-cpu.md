# The CPU of few, large data nodes

## Problem

With 60,000 players on four data nodes and twelve gateways, the data nodes took 3.6 cores, and their loops were 56% busy.
Applying took 3 µs per update and replica. The aim was to remove one core, and every long task of the loops.

## Measuring

Small clusters on a loaded 8-core machine gave nothing usable: the bots lagged by seconds, and in one pair the new build looked 8%
dearer. `bench_node_benchmark` therefore runs one full-size data node in one process and in simulated time. Its first profile
matched the cluster's, with 0.30 cores of applying against 0.25. It lacks debris, events, replication and sockets.

The host's speed changed by up to two times between runs, so builds ran side by side, and only figures in one row compare.

## Result

Cores of one node, in three runs. The unchanged store thread shows the noise.

| | before | after |
|---|---|---|
| applying | 0.141, 0.169, 0.181 | 0.120, 0.135, 0.128 |
| queries, confirmations and matching | 0.129, 0.154, 0.168 | 0.110, 0.121, 0.114 |
| checkpoints, in the background | 0.044, 0.050, 0.055 | 0.046, 0.051, 0.049 |
| one checkpoint on the loop, ms | 1.3, 1.5, 1.8 | 0.6, 0.8, 0.7 |

Over four nodes that is **0.15 to 0.45 cores, so the aim is missed**. All feeds of the "before" runs had the same twelve shards,
which slightly favors them.

## Each change

From its own functions in two profiles, in thousandths of one node's core. Rows come from different runs.

| change | idea | before | after |
|---|---|---|---|
| feed masks | Most feeds lack a given vessel, and each look-up that shows it misses the cache. | 30 | 10 |
| dense sessions and accounts | A probe past the first 300-byte slot was not prefetched. The gain includes work that moved. | 51 | 36 |
| bands without `Conic` | The eccentricity follows from energy and angular momentum. | 25 | 14 |
| deferral without Kepler's equation | Constant gravity, with a bound on its error. | 13 | 7 |
| `atan2` of floats | The key holds a float anyway. | 6 | under 2 |
| bands for deferred vessels only | Confirmations scanned the empty bands of all coasting vessels. | 24 | 8 |
| shells of bands | A query reads the bands near its body and altitude, instead of all. | 15 | 2 |
| their price | Bands move between shells as they grow. | 0 | 2 |
| prefetched refreshes | A query's stale vessels take their misses together. | 7 | 4 |
| sparser `IdMap` tables of middle size | Fewer mispredicted probes. All of applying, in three runs. | 126, 145, 153 | 120, 135, 128 |

Three changes are outside that benchmark:

- A read whose keyframes are all in a cached record needs no cursor: 2.9 to 1.7 with 3,000 players, in one pair of runs.
- A read of a definition fetched and parsed its shard's 112 KiB dictionary each time. It is now kept. Not measured by itself.
- A query neither refreshes nor tests the vessels of shards that it leaves out. Not measured by itself.

**A bound that no longer fitted.** The match log held 100,000 entries, and a node of four appends about 33,000 a second (computed).
So a feed could resume from 3 s ago instead of 8. It now holds 200,000, and a match logs one envelope instead of two tubes.

## Long tasks

From a profile of one node with two shards of 2,400 players.

| task | length | change |
|---|---|---|
| Encoding a checkpoint's sessions and accounts | 3 ms, up to 6 | One buffer and prefetching. The batch is built in the background. |
| Scanning logins, four times a second | 0.25 ms per shard, all in one task | Large shards take different ticks. |
| Scanning all accounts, for the floor and the median | up to 1 ms per shard, all in one round | The coordinators ask one shard after another. |

The sweep of expired sessions still runs in all shards at the same multiple of 10 s, because it is a replicated rule. A member
table still rehashes in one task when it doubles.

## Not kept

- **One serving replica per shard.** Each write would be matched once, but each scene queried on every node. An index of its own for
  the shards that queries leave out is committed and reverted ("Keep rarely queried shards in an orbit index of their own"). It was
  not measured, because feeds from leaders lost first.
- **Fixed pairs of four nodes**, so that each serves one half to all gateways and only logs its other writes. Committed and reverted
  ("Pair four data nodes", "Only log the writes of shards"). It took a loop from 0.26 to 0.24 cores. But only one survivor holds all
  of a failed node's half, so it would serve twelve feeds instead of eight.
- **Bands by shard**, replaced by shells. Scanning them with bit masks instead of dependent stores gained a fifth, and stays. The same
  masks in the filter stages and the k-d search gained nothing.
- **One band for both the orbit index and the matcher**, and scalar loads in `OrbitBand::extend`. That function heads the profile,
  at a failed store forwarding, but neither changed the total. It apparently only waits for earlier work.

## Wrong guesses

- **That log segments were not reused**, because each `fdatasync` wrote an inode. The test machine's ext4 has no journal, and we
  presume that it writes the modification time. The time spent there was far more than the growth of new segments explains.
- **That compaction takes 0.4 cores.** That is the one compaction after an import. From 100 to 380 s, one replica of 4,800 players
  spent 1.2 ms a second in compaction jobs, and its thread 2.8: at most 0.1 cores at full size.

## What remains

Applying is flat: about twenty tables, each cold again after a round. Checkpoints every 20 s save a fifth of the store thread and half of
the flushes. Debian's RocksDB is built with assertions and sync points; their cost is not measured.
