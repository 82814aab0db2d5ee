# The rate of checkpoints, the log's stalls, and the length of rounds

## Problem

In `steady`, the data nodes' main loops, relays, log, store and compaction took 2.3 of 8.4 cores. The aim was 1.5. **It is missed:** the changes below save about 0.15 cores, by a measurement at a tenth of the size.
Also, log syncs of 20 to 130 ms recurred every few seconds, and made 2 to 3% of that second's acknowledgements late.

**The full-size run** below is one unchecked `steady` of 290 s on 16 CPUs of a 32-core AMD machine, without profile guidance. Its host withheld up to 3.5 cores, and under 0.5 in four of ten windows.
It missed four waits, in part by design. It had the larger budget and the stepwise release, but not the bounded writeback.

## Early checkpoints

Each of three data nodes logs 14 MB a second. The log budget of 208 MiB starts checkpoints at 65 MiB of committed entries, which by calculation is every 9.5 s for each shard, and the periodic ones came on top.
Earlier profiles of the store were at a tenth of the load, or without replication, where that never happens.

A node with scene loops now lets committed entries take three times as much. The limits for retention, bulk data and unflushed checkpoints stay.
Four clusters side by side, with 6,000 players and a tenth of the budget, from 30 to 120 s, one run:

| cores of three nodes | `store` | flushes | main loops | kept |
|---|---|---|---|---|
| before | 0.055 | 0.009 | 0.502 | |
| larger budget | 0.041 | 0.008 | 0.488 | yes |
| and without RocksDB's performance counters | 0.039 | 0.007 | 0.495 | no: within the noise |
| larger budget, and flushes only at its limit | 0.040 | 0.007 | 0.497 | no |

Compaction took 0.015 to 0.028, which depends on the random triggers. The full-size run had `store` at 0.45 cores, or 7.2% of the gateway loops' CPU, against 8.8 and 10.0% in two earlier runs on other hosts.

It costs memory, and by calculation a restart replays about 60 MB more. That run peaked at 12.5 GiB; runs of 30 s without the change took 9.0 to 9.4, and there is no run of equal length to compare.

## Stalls of the log

| cause | evidence | change |
|---|---|---|
| One job on the log thread released a cycle's segments, each with a directory sync. | In the full-size run, the 17 files of a cycle took 9 to 42 ms together, and the slowest of them 1 to 6 ms (every third cycle, by duration). | Each file is a job of its own. |
| A cycle needs 17 segments or more, and 16 were kept. The others were removed, and new ones zero-filled. | In the probe below, a sync during the removal of 48 MB took 7 ms at p90, on a volume that discards freed blocks. | The spare files follow what the last cycle started. |
| Table files queued their writeback without awaiting it. Index segments, snapshots and spilled logs had none before their sync. | In the full-size run, all three logs waited 16 to 18 ms while 75 MB were written. | Each writer awaits the previous MiB. |

The probe syncs 52 KiB every 3 ms beside a writer of 48 MB, on a virtual disk that compilers shared. Two runs of 25 bursts for each row, in turns:

| the writer | sync p90, ms | p99 | the burst, ms |
|---|---|---|---|
| none | 0.4, 0.4 | 2.2, 4.9 | |
| syncs only at the end | 14.5, 17.1 | 18.9, 22.6 | 38, 36 |
| starts the writeback of each MiB | 17.5, 18.7 | 25.1, 22.3 | 26, 30 |
| also awaits the previous MiB (chosen) | 1.2, 1.1 | 4.0, 6.4 | 34, 32 |

**A wrong guess** was that RocksDB's `bytes_per_sync` already did this. It only starts the writeback, and is then no better than none.

The full-size run still had eight syncs above 20 ms, of about 200,000. Five took 61 to 118 ms on one node while the device served the others. All five were in windows with 1.8 cores or more of stolen time, which we suspect but did not show.
Starting a segment remains on the commit path: it was in a tenth of the syncs above 8 ms. Removing table files is not paced either.

## The length of rounds

The full-size run switched its timing every 5 s. Cells are medians of seven intervals, so the host's noise is spread over all rows.

| round, ms | gateway and scene ticks, ms | main loops | relays | log | gateway loops | `update_ack` p50; p99 (best) | `update_delivery` p99 |
|---|---|---|---|---|---|---|---|
| **4** | 2 | 1.47 | 0.26 | 0.16 | 6.18 | 7.9; 17.9 (13.8) | 92 |
| 4, and commands wait for the batch, as in all rows below | 2 | 1.42 | 0.24 | 0.16 | 5.96 | 7.8; 16.1 (15.1) | 90 |
| 5 | 2.5 | 1.41 | 0.22 | 0.13 | 6.22 | 9.2; 18.4 (16.4) | 94 |
| 6 | 2 | 1.35 | 0.21 | 0.12 | 6.21 | 10.0; 21.5 (18.9) | 94 |
| 6 | 3 | 1.33 | 0.20 | 0.12 | 6.21 | 10.8; 24.6 (20.0) | 98 |
| 6, batches 2.2 ms early instead of 1.5 | 3 and 6 | 1.32 | 0.20 | 0.12 | 6.20 | 11.0; 26.1 (20.0) | 98 |
| 8 | 2 | 1.27 | 0.20 | 0.11 | 6.32 | 12.8; 27.6 (22.5) | 100 |
| 8 | 4 | 1.25 | 0.19 | 0.10 | 6.32 | 13.1; 29.7 (26.6) | 106 |

Rounds of 6 ms save 0.2 cores and miss the 20 ms. Those of 5 ms save about 0.1, or 1% of the server, for 2 ms of a margin that `realistic` and a machine's loss need. **They stay at 4 ms.**

## What failed

- **Commands that wait for the gateway's batch of updates**, instead of a frame of their own. At full size the unchanged gateway loops differed as much as the main loops. With 9,000 players, the packets between nodes did not fall
  (11,600 a second with and without). Committed and reverted as "Send commands with the batch of updates".
- **One leader for all shards of a cell.** I expected a third of the frames, and 0.4 cores. With 6,000 players side by side, the main loops, relays and logs took 0.64 cores instead of 0.79, with equal waits. The followers still woke
  1,700 times a second instead of 1,900, presumably for their own gateway loops. Every failure of that node would then stop all writes instead of a third, and the load planner would need a second objective. It was a two-line
  experiment: sort each copyset by id in `place_shards`, and disable the planner.

## What holds the rest

Cores at full size before these changes, from a profile on an Intel machine where the sum was 2.04, and from runs with 6,000 players:

| work | cores | why it stays |
|---|---|---|
| System calls, wake-ups and TLS of the main loops and relays | about 0.4 | A data node sends 12 frames and wakes 8 times a round. It needs 11: 4 for Raft, 2 batches and 5 replies. In a virtual machine, half of a send is the interrupt that wakes the receiver. |
| Applying | 0.41 | 1.2 µs per update and replica, of which 0.35 wait for memory. No other function has 5%. |
| Raft, shard links and timers | about 0.35 | No function has 0.02 cores. |
| `store` | 0.45, now about 0.33 | Our code 40%, RocksDB 18%, copies and comparisons 17%, zstd 12%. By the two rates above, only a fifth of what is left follows the rate of checkpoints. |
| Compaction and flushes | 0.18 | [Not only the import's](update-log.md#compaction): the full-size run had 0.16 to 0.33 in each window after 60 s. The table of tubes has 40% of the compactions' CPU, and rewrites 17 records for each new one, because only its last level is compressed and so holds 14 times the records of the level above. Compressing the others would save an estimated 0.02. |
| `log` | 0.10 | Three requests to the disk per round. |

**96 shards** took 2.09 cores against 1.96 for 24, with 6,000 players side by side: **7% more, against the 3% that we would accept.** The main loops took 0.71 instead of 0.55, for 2.3 times the entries and 2.4 times the messages of
shard links. At full size each shard has an entry in every round, so the [11%](large-clusters.md#the-shard-count) of real machines probably still holds. Frames, syncs and timers are per node already. What is per shard is spread
over fifty functions, the largest with 0.013 cores. Only one log for several shards would remove it.
