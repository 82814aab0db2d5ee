# The cost of a nearly idle node

## Problem

16 nodes with 1,200 players took 2.49 cores in the first release. Per node and second, that was 1,680 wake-ups of the loop, 139
syncs, 870 frames to peers and 516 to clients. The loops took 1.96 cores, or 73 µs per wake-up, and the log threads 0.35.
In the profile, sleeping and waking were 24%, sends to peers 14%, syncs 11%, and applying entries 4%.

## Options

**One message for the time of all quiet shards.** This was the plan: two thirds of the entries are empty. But they already share
their frames and syncs with the updates, which alone fill most rounds, and applying them costs under 4%. Not built, so a player's
time is still that of their own shard's log.

**Coalescing wake-ups.** Polling at intervals had failed twice ([players-per-core.md](players-per-core.md)); it delays each of
the five steps of an acknowledgement. But those steps all fall into the first 3 ms of a round, and the round scheduler knows when
they are over. From then until the next round, the loop sleeps for up to 4 ms at a time, whatever arrives. Senders wake nobody,
and each wake-up finds several things to do. Kept, up to a utilization of 0.7.

**Half rate.** Updates use every second round. Other commands still use any, because a dock needs several in a row. The node
measures its commits, and returns to the full rate if over 1 in 300 updates would take longer than 23 ms, so a slow disk or network
turns it off. Kept as a setting, up to a utilization of 0.4.

## Measurements

`steady` for 20 s, 16 nodes on 16 of 32 cores, one build, one run each. `replication.update_commit_target_ms` was 0, 16 and 23.

| players | | cores | wake-ups per node | syncs per node | `update_ack` p50 / p99 | `update_delivery` p99 | `command` p99 |
|---|---|---|---|---|---|---|---|
| 1,200 | neither | 2.52 | 1,822 | 180 | 7 / 15 | 86 | 29 |
| | coalescing | 2.06 | 1,162 | 165 | 8 / 15 | 88 | 29 |
| | and half rate | 1.53 | 657 | 92 | 10 / 20 | 96 | 26 |
| 18,000 | neither | 6.23 | 2,330 | 160 | 7 / 12 | 86 | 57 |
| | coalescing | 5.16 | 1,172 | 163 | 7 / 12 | 88 | 57 |
| | and half rate | 4.61 | 910 | 115 | 10 / 19 | 96 | 76 |
| 48,000 | neither | 11.67 | 1,368 | 164 | 8 / 15 | 88 | 55 |
| | both | 10.76 | 932 | 143 | 11 / 23 | 100 | 78 |

The last row had no margin left, which is why half rate now ends at a utilization of 0.4. With that, on another host, 48,000
players had an `update_ack` p99 of 16 ms and an `update_delivery` p99 of 92.

In three alternating pairs with 1,200 players, the release took 2.16, 2.19 and 2.29 cores, and commit cad6d8d took 1.43, 1.48 and
1.47: **0.67 times** as much.

## Half rate is off by default

With 23 ms, `faults --scale 0.05` missed the 25 ms `update_ack` target in four of seeds 70 to 74: the worst window had 25 to 27 ms.
21 ms still missed in two of three runs. With 16 ms, which uses every round, the worst window had 19 to 20 ms, for 1.22 to 1.28 cores
instead of 1.16 to 1.20. The waits come first, so the default is 16 since commit 58e99da. The 0.67 above was measured with 23.

## What failed

- Sleeps of 8 ms missed two waits at 1,200 players: `update_ack` p99 was 27 ms, and `update_delivery` 104.
- Moving idle entries to even slots at any load let a quiet follower's log time age to 35 ms, where a test allows 30. Removed.
- In these runs a sync awaited a leader only if it had sent two and four slots before. At full rate that gave 180 syncs where the
  release had 139, so that rule now applies at half rate only.
- At first coalescing added 2 to 3 ms to `update_ack`. The round's timer ran in the iteration that had read the updates, before
  the posted tasks that propose them, so they waited for the next round. The round now starts one iteration later.

The target of 0.4 times the release's CPU is missed. Most of the remaining 700 frames to peers appear to be feeds, each with one or
two versions for one gateway. Fewer nodes in a feed's path would remove them; a longer wait would miss `update_delivery`.
