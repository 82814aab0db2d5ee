# Main loops and scene loops that sleep between rounds

## Problem

In `steady`, the data nodes' main loops took 1.21 cores and the relays, which are the main loops of gateway-only nodes, 0.27. Applying is only a third of that.
With a tenth of the players on the same six nodes they still took 0.54 and 0.16, so about half is paid per round, whatever the round carries.

A call-graph profile at full size had the cause in its kernel rows. A main loop was woken by each batch of each gateway loop, and by each leader's replies. The sender pays for that
too, because in a virtual machine the interrupt to another CPU traps: waking the receiver was 43% of `send()` between peers, and 1.7% of a gateway loop.
None of these wake-ups was urgent. A batch waits for the round, and a reply for the gateway loop's tick.

## Design

Times are milliseconds into a round of 4.

| time | gateway loop | main loop of a data node | relay |
|---|---|---|---|
| 0 | | reads the batches, and proposes | |
| 0.4 | | | passes on late replies |
| 0.5 | tick | | |
| about 1.5 | | commits, replies, and sleeps | |
| 2.5 | tick: reads updates, submits its batch | | |
| 2.9 | | sends all batches, passes on replies | the same |

Before 2.9 nothing wakes a sleeping main loop. After it, sockets still do not, but a late batch does, so that it reaches its round. Both kinds of sleep existed, for
[gateway loops](gateway-ticks.md) and for [nodes with one loop](../measurements/cost-per-node.md). A data node stays awake while its round is open, and above a utilization of 0.7.

Two flaws followed from reading frames late:

- **A missed round.** With no round pending, a loop that slept until the slot read the batches just after the slot had begun, and kept them for the next one. With 600 players, that took the
  gateways' p99 from 8.25 to 12.25 ms, in one short run. The round now starts at once. Nodes with one loop had the same flaw.
- **A lagging clock.** A frame raises the cluster clock only if it is read promptly. A relay whose clock drifts could fall about 1.4 ms behind, and all its batches would miss their rounds.
  So one round in 32 is not paced. This was found by reasoning; one machine has no drift.

A scene loop now ticks every 4 ms instead of 2. A delivery is due 76 ms after its log entry, however late the feed brings it, so the second tick bought nothing. Each tick also woke the main loop.

## Method

A temporary build read switches from shared memory. A script changed them every 0.25 s, in random order, and summed the threads' run time and the gateways' waits for each variant.
No build had profile guidance. The gateways' wait runs from reading an update to handling its reply, so it is about 2 ms shorter than `update_ack`.

## At a tenth of the size

`steady --scale 0.1 --vessel-count 50000` on three data nodes and three gateway-only nodes, with nine gateway loops, on a 32-core Intel virtual machine with a load of 35 to 50.
Each variant ran for 7 to 9 s. Unchanged threads differed by up to 5% between variants. The p99 of the second run, 12 to 64 ms, shows only which variants the machine's stalls hit.

| run | variant | main loops, cores | relays | scene loops | gateway loops | wake-ups/s: main loops, relays | wait p50, p90, ms |
|---|---|---|---|---|---|---|---|
| 1 | before | 0.544 | 0.161 | 0.149 | 0.761 | 7,790, 4,560 | 6.0, 8.25 |
| 1 | only sockets wait | 0.491 | 0.116 | 0.152 | 0.803 | 5,080, 2,290 | 6.25, 8.5 |
| 1 | and all else until 2.4 ms | 0.497 | 0.130 | 0.150 | 0.766 | 5,490, 2,780 | 6.0, 8.25 |
| 1 | **until 2.9 ms** | 0.449 | 0.088 | 0.146 | 0.743 | 4,740, 1,630 | 6.75, 8.5 |
| 1 | until 3.1 ms | 0.460 | 0.095 | 0.146 | 0.768 | 4,710, 1,590 | 7.25, 8.75 |
| 2 | before | 0.543 | 0.154 | 0.141 | 0.730 | 7,680, 4,400 | 6.0, 8.25 |
| 2 | **until 2.9 ms** | 0.471 | 0.088 | 0.140 | 0.711 | 5,010, 1,710 | 6.75, 9.0 |
| 2 | **and scene ticks of 4 ms** | 0.456 | 0.089 | 0.119 | 0.697 | 4,640, 1,720 | 6.75, 9.0 |

The pacing saves 0.19 and 0.16 cores, and the scene tick 0.04 to 0.05. The price is 0.75 ms at the median: a lightly loaded gateway loop is asleep again at 2.9, so its replies wait for the next tick.
With 600 players the gain was at most 0.02 cores, and the wait rose from 5.4 to 6.2 ms on average, and from 6.25 to 8.25 at p90. `writes --scale 0.25` is unchanged, at 7.2 µs per update in these threads before and after.

Two more pairs compare the former behavior with both changes. Figures are cores of the main loops, relays and scene loops together.

| cluster | before | after | wait p50, ms |
|---|---|---|---|
| three data nodes and one gateway-only node, 9,000 players | 0.747 | 0.646 | 6.25, 6.5 |
| one data node and one gateway-only node, 12,000 players | 0.296 | 0.260 | 5.0, 6.25 |

In `three_zones --scale 0.07` the pacing left the median wait at 14.25 ms. The relays went from 0.148 to 0.098 cores, and the main loops gained nothing, since their rounds never close.
Stalls of the machine spoiled that run's tail. A checked `faults --scale 0.05` on six nodes had no violation; on the busy machine, its worst window's `update_ack` p99 was 38 ms.

## Not kept

All but the last two are switches of "Try switches for the wake-ups and per-round work of data nodes", which is committed and reverted.

| idea | result |
|---|---|
| One tick per round on a gateway loop that is at least 25% busy, and so still awake at 2.9 | With 6,000 players per loop, 0.830, 0.807, 0.795, 0.794 and 0.787 cores became 0.794, 0.791, 0.793, 0.778 and 0.775. But a late reply can wait 2 ms longer, and `update_ack` p99 has had less margin than that. Committed and reverted as "Let a busy gateway loop tick once per round". |
| Followers that apply two rounds at once, or four | Main loops took 0.538 cores against 0.544, and 0.477 against 0.467. Apparently an entry's misses belong to its updates, and not to its shard. |
| No Raft message for a commit index alone | 0.456 against 0.471, and 0.457 against 0.467. That is an upper bound, since the switch never sends one, and too little for a change to Raft. |
| Reserved buffers for the batches between loops | No gain in three runs. |
| Prefetching the shard's tables and an entry's first updates before its timers run | 0.472 against 0.471, and 0.483 against 0.467. |
| Batches 0.3 ms earlier | No gain, and no shorter wait. |
| Scene ticks aligned with the rounds | No gain beyond that of their length. |
| Scene ticks of 8 ms | Scene loops took 0.132 cores against 0.146. Each step of a landing would wait longer. |
| Not polling sockets during the log's sync | Not built. The two followers can commit an entry while the leader's disk is slow, and the loop would not notice. |
| Submitted tasks that do not wake a loop in an open round | Not built; about 0.03 cores by estimate. |

## What holds the rest

With a tenth of the players, a main loop still takes 600 µs per round. A quarter of it is in the kernel, for eleven frames: entries, acknowledgements and batches to two peers, and replies to five.
A fifth is Raft for 24 groups, and a fifth is applying. At full size, applying was 41% of the loop before this change, and a quarter of that waits for prefetches: an update touches about 30 cache lines, by a count of its tables.
Only longer rounds or fewer shards would remove much of the fixed part.
