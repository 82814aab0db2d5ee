# `steady` on real machines

## Questions

1. What do a node of several loops and its links cost per player at 60,000 and at 240,000 players, and which costs grow faster than the players? One 32-core machine
   cannot hold 240,000 bots and their servers. Smallest clusters: 3 data machines and 4 gateway machines of 8 cores; 12 and 16.
2. Does load leave a data machine whose link is 100 ms slower, and how long do writes and views wait after its power loss? Asked of the smaller cluster.
3. 240,000 players ran. Do 600,000, with a storm of 12,000 and the power loss of a data machine, and what fails first? The same load per machine needs 30 data machines and 40
   gateway machines. Every second gateway has `peer.relay_interval_ms = 0`, which gives that option's gain within one run.
4. That run never had complete views. Does the same cluster hold once feeds stay spread, the workers search the index, and the login ramp is slower?
5. The scene loops of two cells saturated again. Do 16 cells, and the sorted table of scenes, hold 600,000? That is 48 data machines and 40 gateway machines. The same build then runs
   at 60,000 for the CPU ratio, with 24 and with 96 shards, which is the cost of a large default shard count.
6. What does that build take at 240,000 players, on the cluster of the first question?
7. Do 24 shards in 12 cells, with two scene loops per node and [feed shedding](../decisions/feed-shedding.md), hold 600,000 players, the storm and the power loss, and does a sample pass the checker? That halves the feeds and
   the leaders of run 7, and is the shard count of every small universe. What do the per-pair costs take in its profile? The smallest cluster is 36 data machines and, at 12,000 bots each, 50 gateway machines; its base is 3 and 5.
8. The same for the final build, with 240,000 between them. Then: what fails first at 1,000,000?
9. On the base's machines: does load leave one with a slow disk, or a slow link, within 10 s? With three zones 2 ms apart, how long do writes and views wait when one goes silent?
10. Does a replica that is paused during an import of 3.5 GB need more than one snapshot per shard? Do 60,000 players notice when their 24 shards grow from 3 data machines to 12, and then to 36? That is 3 + 5 and 36 + 5 machines.
11. Which choice of leaders gives the shortest acknowledgements at 600,000 players: an even one, the quickest replicas, or one node per cell? One run on 36 + 50 machines alternates between them, so the hosts are the same.
12. A change of leader delayed its shard for about half a second there. Where does that time go? One cell with two shards, 51,000 players and 80 gateways has the same work, and needs 3 + 10 machines.
13. What do the last build's base and 600,000 players take, with the storm, the power loss and a checked sample? The bots get 6 and 60 machines, so that they do not lag.

Runs 1 to 9 answer questions 1 to 6, [the second series](#the-second-series) 7 to 9, and [the third](#the-third-series) the others.

## Setup

Virtual machines with 8 AMD EPYC cores, at least 2 ms apart, whose speeds differ between hosts. Their traffic passes through user-space tunnels, which took another 0.13 to 0.45 cores
per machine and are not counted. One node ran on each, by `scripts/run-bench-machine`. A gateway machine had three gateway loops on CPUs 0-3, and 15,000 bots on CPUs 4-7. A data machine had no
gateway loop, and two scene loops, or three at 600,000 players. No build had profile guidance, **no run was checked**, and each ran once. Admission control was off from run 3 on. All runs took 258 core-hours.

| build | contents |
|---|---|
| A | 975f0534 |
| B | da2a8ca4, with [one directory per node, reader counts and the relay interval](../decisions/large-clusters.md) |
| C | 2bdbccee, with those, the interval off, and the first changes to feed moves |
| D | 13c9ceb5, with all changes of that decision, the first version of `ProbeTable`, ticks for scene loops, and a thread-local `ProbeSelection` that was not committed |

## All runs

Waits are the median and the worst window's p99, in ms; for run 7, the p99 of its first 60 s.

| run | build | players | data + gateway machines | cores | per 60,000 | `update_ack` | `update_delivery` | `landing` | `chat` | result |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | A | 60,000 | 3 + 4 | 13.0 | 13.0 | p99 57 | p99 119 | p99 164 | p99 121 | First 60 s. A replica on a slow host installed 34 snapshots and served no feed. |
| 2 | A | 240,000 | 12 + 16 | | | | | | | **No measurement.** One gateway's admission control stalled its logins, and its bots could not move. |
| 3 | A | 240,000 | 12 + 16 | 49.9 | 12.5 | 15, 51 | 76, 125 | 84, 205 | 61, 442 | Four waits missed. |
| 4 | B | 612,500 | 30 + 40 | | | | | | | **Failed.** On the gateway that we watched, every landing was late. A seventh of the deliveries arrived. |
| 5 | C | 612,500 | 30 + 40 | | | | | | | **Failed**, with a ramp of 65 s instead of 25. There too, every landing was late. |
| 6 | D | 60,000 | 3 + 4 | 10.5 | 10.5 | 11, 24 | 68, 90 | 68, 109 | 42, 64 | Every wait met. |
| 7 | D | 612,500 | 48 + 40 | 174 | 17.1 | 22, 336 | 84, 541 | 156, 688 | 68, 242 | Slow ramp. **Eight waits missed**, and the benchmark rejected it for a bot lag of 113 ms. |
| 8 | D | 60,000 | 3 + 4 | 11.7 | 11.7 | 13, 38 | 72, 98 | 78, 156 | 45, 90 | Run 6's machines with 96 shards instead of 24. `update_ack` missed. |
| 9 | D | 240,000 | 12 + 16 | 43.4 | 10.8 | 15, 129 | 78, 221 | 84, 221 | 54, 184 | **Five waits missed**, and rejected for one part's bot lag of 113 ms. |

**CPU per player is 1.03 times that of 60,000 at 240,000, and 1.62 times at 600,000, against a target of 1.4.** Run 7 had 12,000 coasting players and 500 traders beside `steady`, and 1.1% of its view
time was degraded. Its import of 20 million vessels took 53 s; with 10 cells it took 93 and 106 s.

| stolen cores per machine: median, p90, worst | run 1 | run 3 | run 6 | run 7 | run 8 | run 9 |
|---|---|---|---|---|---|---|
| data | 0.4, 2.0, 2.0 | 0.3, 1.4, 1.6 | 0.1, 0.3, 0.3 | 0.5, 2.0, 3.5 | 0.0, 0.1, 0.1 | 0.5, 1.2, 1.4 |
| gateway | 0.3, 0.5, 0.5 | 0.5, 1.6, 2.0 | 0.0, 0.1, 0.1 | 0.3, 1.3, 2.5 | 0.0, 0.2, 0.2 | 0.3, 2.7, 2.7 |

In runs 4 and 5 the worst data machines lost 4.2 and 2.5 cores, and the worst gateways 1.8 and 4.5.

## Where the time went

The [limit](time-accounting.md#steady) is 3.0 cores per 60,000 players, so runs 6, 9 and 7 took 3.5, 3.6 and 5.7 times the limit. That count leaves out that every cell answers every scene.
Sending is part of the kernel's time. Runnable threads wait for a CPU.

| players | threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|---|
| 60,000 | gateway loops | 12 | 6.08 | 21% | 30% | 0% | 1% | 48% | 50, 58, 58% |
| | main loops of data nodes | 3 | 1.54 | 45% | 7% | 0% | 1% | 48% | 53, 53, 53% |
| | scene loops | 6 | 1.24 | 19% | 2% | 0% | 0% | 79% | 20, 23, 23% |
| | query workers | 12 | 0.26 | 2% | 0% | 0% | 0% | 98% | 2, 3, 3% |
| | main loops of gateways | 4 | 0.34 | 4% | 4% | 0% | 3% | 88% | 11, 15, 15% |
| | `log` | 3 | 0.13 | 1% | 3% | 17% | 0% | 79% | 22, 24, 24% |
| 240,000 | gateway loops | 48 | 23.7 | 24% | 25% | 0% | 6% | 44% | 57, 70, 71% |
| | main loops of data nodes | 12 | 5.7 | 36% | 11% | 0% | 3% | 49% | 51, 57, 61% |
| | scene loops | 24 | 5.9 | 21% | 4% | 0% | 2% | 73% | 26, 34, 35% |
| | query workers | 48 | 2.5 | 5% | 0% | 0% | 1% | 94% | 6, 9, 10% |
| | main loops of gateways | 16 | 2.3 | 6% | 8% | 0% | 12% | 74% | 25, 36, 42% |
| | `log` | 12 | 0.5 | 1% | 3% | 21% | 0% | 75% | 22, 36, 37% |
| 612,500 | gateway loops | 120 | 73.2 | 32% | 29% | 0% | 12% | 27% | 72, 83, 91% |
| | main loops of data nodes | 47 of 48 | 23.1 | 33% | 16% | 0% | 12% | 39% | 62, 71, 85% |
| | scene loops | 141 | 35.1 | 21% | 4% | 0% | 9% | 67% | 34, 44, 66% |
| | query workers | 188 | 19.6 | 9% | 1% | 0% | 7% | 83% | 18, 25, 42% |
| | main loops of gateways | 40 | 10.4 | 12% | 14% | 0% | 26% | 48% | 50, 62, 72% |
| | `log` | 47 | 2.0 | 1% | 4% | 25% | 2% | 69% | 31, 41, 49% |

Per 60,000 players, run 7 took 6.6 cores more than run 6: 2.3 in scene loops, 1.7 in query workers, 1.1 in gateway loops, 0.8 in data nodes' main loops and 0.7 in gateways' main loops.
So **scenes are three fifths of the growth**. A gateway sent 1,900, 5,600 and 14,000 peer frames a second at the three sizes, and a data node ran 360, 1,450 and 5,900 queries.

**Why the last were last.** In run 7 the gateways' own p99 of `update_ack` was 53 ms at best, 70 at the median, 238 at the 90th percentile and 26 s at worst. Of the eight worst, four lost 1.3 to 2.5 cores to
their hosts. On the other four, the bots lagged by 0.35 to 38 s with little stolen time; the two worst had gateway loops 86 to 90% busy, so their processors were probably slower. Real clients would have
been redirected. `landing` had a p99 of 460 ms or more on every gateway, because it waits for the slowest of 16 cells. Run 9's tail was not traced; four of its 16 gateways lost over 2.3 cores.

## What fails first

**The scene loops of one cell.** Each cell answers all 5,400 new scenes a second, and matches its writes against all open ones. With 10 cells, a replica's three loops were mostly 25 to 60% busy while all three replicas served.
Some cell always had a replica with a slow-node verdict. Its partners then carried half as much again, and on slower hosts they reached 92 to 100%. From there the load feeds itself: a landing that waits keeps its old scene, so
gateways held 6,400 to 7,200 scenes instead of 3,300, and neither run recovered in the 45 and 33 s that were observed. In run 5, `filter_probe_blocks` was 35% of such loops, with 140,000 scenes each.

The ramp matters for the same reason. Run 4 began with 38,000 new scenes a second, which no number of cells divides.

## Faults

| run | fault | result |
|---|---|---|
| 1 | One data machine of three sends 100 ms late for 40 s | Named after 2 s. Writes waited up to 2.3 s. The p99 of `update_ack` was 672 ms in the first 15 s and then **stayed at 125 ms**. The third replica was in its snapshot loop meanwhile, so this is not a clean test. |
| 1 | That third machine is cut off and loses power | Writes waited up to 0.64 s, and views 1.1 s. It had shed its load before. |
| 7 | 12,000 players sync to one station within 3 s | Their `landing` p99 was 2.2 s, and 54% of their view time was then degraded. Bystanders' p99 of `update_ack` rose from 336 to 623 ms, and of `landing` from 688 to 918 ms. |
| 7 | During that storm, one data machine is cut off and loses power | On the median gateway, writes waited up to 1.0 s and views 2.0 s. Writes resumed within 2 s on 37 of 40 gateways, and views within 5 s on 39. The worst, **88 s and 6.1 s**, were on the gateway whose bots already lagged by 38 s. The fault came only 4 s before the end of the measurement, so later effects were not seen. |

## The second series

The same kind of machine, with 12,000 bots on each gateway machine and two scene loops on each data machine. Admission control was off. Each ran once, and all took 363 core-hours. Runs 11 and 14 to 17 are `launch_day`, whose first 60 s are `steady` and 2% more players.
Build E is a9193786 with [feed shedding](../decisions/feed-shedding.md). Build F is b4571f99, and G is F with profile guidance. Waits are the median and the worst window's p99 of those 60 s, in ms.

| run | build | players | data + gateway machines | shards | cores | per player | `update_ack` | `update_delivery` | `landing` | `chat` | result |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 10 | E | 60,000 | 3 + 5 | 24 | | | | | | | Two data machines lost 2.3 and 2.5 cores, and up to half of a second's acknowledgements were late. We ended it during the check. |
| 11 | E | 612,500 | 36 + 50 | 24 | | | | | | | **Failed in the ramp**, by [chat reads after a change of leader](../bugs/leader-change-multiplies-chat-reads.md). |
| 12 | F | 60,000 | 3 + 5 | 24 | 10.8 | | 11, 23 | 68, 92 | 63, 104 | 43, 63 | Every wait met in the 20 s before its faults. Unchecked. |
| 14 | G | 61,250 | 3 + 5 | 24 | 10.3 | 1 | 13, 33 | 70, 98 | 68, 113 | 46, 72 | `update_ack` missed. It ran beside run 15, on other machines. |
| 15 | G | 245,000 | 12 + 20 | 24 | 44.1 | 1.07 | 14, 90 | 74, 188 | 84, 254 | 53, 152 | **Six waits missed**, and rejected for one part's bot lag of 143 ms. |
| 16 | G | 612,500 | 36 + 50 | 24 | 143.5 | **1.39** | 22, 121 | 84, 246 | 129, 344 | 70, 205 | **Six waits missed**, and rejected for one part's bot lag of 1.7 s. |
| 17 | G | 1,020,853 | 60 + 84 | 40 | 280.1 | 1.63 | 28, 129 | 86, 328 | 233, 10,486 | 86, 254 | **Seven waits missed**; 4.6% of the view time was incomplete. The ramp took 118 s instead of 70. |

The waits are also missed against 1.25 times run 14's. The margin of the CPU ratio is smaller than the difference between two runs. Run 16's cores include 1.7 from the log of the machine that later lost its power, and with it its report.

| run | 14 | 15 | 16 | 17 |
|---|---|---|---|---|
| stolen cores per data machine: median, p90, worst | 0.5, 1.0, 1.0 | 0.2, 2.3, 2.4 | 0.6, 2.0, 2.5 | 0.4, 1.4, 3.7 |
| the same per gateway machine | 0.3, 1.1, 1.1 | 0.3, 1.7, 2.5 | 0.5, 1.8, 3.2 | 0.3, 1.4, 2.0 |
| the gateways' own p99 of `update_ack`: best, median, p90, worst | 23, 25, 42, 42 | 43, 47, 70, 319 | 62, 68, 92, 2,163 | 92, 100, 119, 295 |
| the same for `landing` | 109, 111, 121, 121 | 156, 172, 250, 369 | 262, 303, 369, 623 | 467, 1,589, 10,748, 11,010 |
| checked: players, millions of writes, violations | 12,289, 2.7, 0 | 12,226, 3.0, **1** | 61,250, 36, 0 | 36,497, 15, 0 |

Run 15's violation was one unconfirmed message in the final status, which was a single reading. We take it for a message in flight, but the record is gone, so that is not proven. Runs 16 and 17 waited for such messages.

### Where the time went

Runs 14 to 17 took 3.4, 3.6, 4.7 and 5.5 times the limit of 3.0 cores per 60,000 players.

| players | threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|---|
| 61,250 | gateway loops | 15 | 6.5 | 21% | 22% | 0% | 2% | 54% | 48, 52, 52% |
| | main loops of data nodes | 3 | 1.2 | 30% | 10% | 0% | 1% | 58% | 41, 47, 47% |
| | scene loops | 6 | 1.0 | 14% | 3% | 0% | 0% | 83% | 15, 20, 20% |
| | query workers | 12 | 0.2 | 1% | 0% | 0% | 0% | 98% | 2, 2, 2% |
| | main loops of gateways | 5 | 0.5 | 3% | 6% | 0% | 3% | 88% | 13, 17, 17% |
| | `log` | 3 | 0.1 | 1% | 4% | 21% | 0% | 74% | 26, 33, 33% |
| 245,000 | gateway loops | 60 | 24.8 | 20% | 21% | 0% | 5% | 53% | 47, 55, 59% |
| | main loops of data nodes | 12 | 5.3 | 32% | 12% | 0% | 4% | 52% | 49, 52, 57% |
| | scene loops | 24 | 5.5 | 19% | 4% | 0% | 2% | 75% | 25, 30, 36% |
| | query workers | 48 | 1.9 | 4% | 0% | 0% | 1% | 95% | 4, 8, 9% |
| | main loops of gateways | 20 | 2.8 | 5% | 9% | 0% | 7% | 79% | 19, 31, 33% |
| | `log` | 12 | 0.5 | 1% | 4% | 21% | 0% | 74% | 20, 46, 48% |
| 612,500 | gateway loops | 150 | 69.3 | 23% | 23% | 0% | 8% | 45% | 54, 65, 71% |
| | main loops of data nodes | 35 of 36 | 16.2 | 31% | 15% | 0% | 10% | 43% | 60, 72, 81% |
| | scene loops | 70 | 22.6 | 27% | 5% | 0% | 7% | 60% | 40, 54, 63% |
| | query workers | 140 | 11.1 | 7% | 1% | 0% | 5% | 87% | 13, 19, 26% |
| | main loops of gateways | 50 | 9.9 | 9% | 11% | 0% | 12% | 68% | 32, 41, 52% |
| | `log` | 35 | 1.5 | 1% | 4% | 28% | 1% | 67% | 34, 44, 47% |
| 1,020,853 | gateway loops | 252 | 128.3 | 27% | 24% | 0% | 10% | 39% | 62, 71, 81% |
| | main loops of data nodes | 60 | 31.0 | 35% | 17% | 0% | 14% | 34% | 68, 80, 87% |
| | scene loops | 120 | 49.5 | 36% | 5% | 0% | 11% | 48% | 51, 64, 81% |
| | query workers | 240 | 29.2 | 11% | 1% | 0% | 9% | 79% | 20, 29, 40% |
| | main loops of gateways | 84 | 20.9 | 12% | 13% | 0% | 16% | 60% | 41, 49, 58% |
| | `log` | 60 | 2.2 | 1% | 3% | 22% | 2% | 72% | 26, 37, 48% |

**Why the last were last.** No loop of run 16 was saturated. Even the best gateway had an `update_ack` p99 of 62 ms, so that tail comes from the data side, where a tenth of the machines lost two cores or more. With 24 leaders, one slow one holds 4% of the updates.
Only two data nodes got a verdict during the measurement, so most of those hosts were too little slower to lose their leaderships. We did not trace single updates. The worst gateway's host withheld up to 4.4 cores, and its bots lagged by 1.5 s before any fault; they cannot leave their machine.

**What fails first** at a million is a cell without its third replica. That node [repeated its snapshots](../bugs/replica-repeats-snapshots-after-import.md), and its partners' scene loops were 74 to 89% busy. In another cell, two slower hosts reached 88 and 92%. Which of them caused
the landings of 10 s was not traced. Each scene loop opens a third of all scenes whatever the number of cells, so more machines would not give that reserve.

### Faults

Runs 12 and 13 had three zones at least 2 ms apart, and each fault lasted 38 s. Run 13 is build F with 12,000 players on three nodes of the default layout; its bots were on a fourth machine, and could follow redirects. It was checked whole, with no violation,
but rejected for a bot lag of 213 ms. Waits are the p99 of `update_ack`, `update_delivery` and `landing` in ms.

| run | fault | result |
|---|---|---|
| 12 | One data machine's disk is limited to 100 operations a second | Named after 1 s. From 10 s on **43, 117 and 500**. Feeds stay on a slow disk: two gateways' landings took 600 ms, and the others' 120. |
| 13 | The same | Named after 3 s. From 10 s on 25, 90 and 98. |
| 12 | One data machine sends 100 ms late | Named after 1 s, and all its feeds left at once. From 5 to 10 s, 23, 92 and 109. In the next 20 s **51, 123** and 127, with `update_ack` at 19 to 26 ms on three gateways and 60 to 70 on the two whose hosts withheld most. Writes waited up to 0.84 s, and views 0.89 s. |
| 13 | The same | Named after 2 s. **Over 80% of the acknowledgements were late for 13 s**, and 1 to 4% from then on. When the players returned, **writes waited up to 8.9 s and views 9.5 s**, while the bots lagged by 1.2 s. Client traffic crossed the tunnels, so the cause may be those. |
| 12 | One zone goes silent, with a data machine and a gateway machine | On the other four gateways, writes waited up to 0.92 s and views 1.05 s. Three of them then had **44 to 47**, 98 to 104 and 127 to 147, and one on a slow host 205, 803 and 492. The silent gateway's bots were cut off with it. |
| 13 | One zone goes silent, and 3,600 players reconnect | Writes waited up to 1.96 s, and views 4.7 s. From 5 s on, every wait was met. |
| 16 | 12,000 players sync to one station within 3 s | Their `landing` p99 was 1.6 s, and 12% of their view time was degraded. Bystanders had 135, 287 and 672. |
| 16 | 15 s later, a shard's leader is cut off and loses power | On 49 gateways, writes waited 0.9 to 1.6 s, and views 1.0 to 3.3 s. **On the one with the lagging bots, 4.5 and 9.8 s.** In the 60 s from 5 s after it, bystanders had 135, 352 and 1,032, and 18% of the crowd's view time was degraded. |

## The third series

The same kind of machine and node layout. All took 312 core-hours, of which 6 went to a run that never started, because our script had left the previous nodes running.

| run | question | result |
|---|---|---|
| 18 | 10: a paused replica | [One snapshot per shard](../bugs/replica-repeats-snapshots-after-import.md#on-real-machines). |
| 19 | 10: growth | [From 3 data machines to 36](growth.md), with no violation, but with missed waits. |
| 20 | 11: the choice of leaders | [One leader per cell](../decisions/leader-selection.md) saves 2.5% of the CPU, and showed no shorter tail. 600,000 players without profile guidance took 144 to 152 cores, and no part's bots lagged by over 53 ms. Every phase missed at least two waits. |
| 21, 22 | 12: a change of leader | [200 ms](../decisions/leader-selection.md#what-a-transfer-costs) of a saturated main loop, of which we removed 22. |

Runs 23 and 24 are `launch_day` at 2b6209b0 with profile guidance, side by side on separate machines, with 10,200 bots on each gateway machine. Before them, all machines ran six busy loops for 8 s. **We left out the four slowest of 70 gateway
machines**, whose hosts withheld 0.8 to 1.6 cores, so that their bots would not lag. No data machine was left out. Waits are the median and the worst window's p99 of the first 60 s, in ms.

| run | players | data + gateway machines | cores | per player | `update_ack` | `update_delivery` | `landing` | `chat` | result |
|---|---|---|---|---|---|---|---|---|---|
| 23 | 61,250 | 3 + 6 | 9.4 | 1 | 15, 55 | 76, 143 | 74, 152 | 51, 106 | **Four waits missed.** 20,548 players and 8.5 million writes checked, with no violation. |
| 24 | 612,500 | 36 + 60 | 150.3 | **1.60** | 22, 221 | 84, 377 | 152, 1,114 | 72, 303 | **Seven waits missed**, and rejected for three parts' bot lag of 0.11, 0.14 and 1.6 s. 61,225 players and 37 million writes checked, with no violation. |

**Run 24 is worse than run 16 in its cores and in all of these p99.** Its cores include 1.8 from the log of the machine that lost its power. The test of the hosts predicted nothing: the gateway machine that later lost 4.1 cores had lost none in it, and was among the quickest.

Stolen cores of each machine, over the whole measurement, in the order of their nodes:

| run | machines | cores |
|---|---|---|
| 23 | data | 1.3, 0.7 and 0.2, by size |
| 23 | gateway | 1.5, 0.1, 0.2, 0.2, 0.4, 0.6 |
| 24 | data, without node 14, which lost 0.3 before its power loss | 0.6, 1.7, 0.4, 3.2, 1.2, 1.3, 1.9, 0.6, 0.1, 1.3, 0.2, 0.1, 1.1, 0.3, 0.4, 0.5, 1.7, 0.4, 1.3, 0.7, 2.2, 0.4, 0.6, 1.0, 0.1, 1.6, 0.5, 0.7, 0.2, 0.1, 0.2, 0.9, 0.4, 0.3, 0.2 |
| 24 | gateway | 0.2, 0.5, 1.7, 0.2, 0.3, 0.2, 0.7, 0.2, 0.5, 0.3, 0.7, 0.5, 1.8, 2.2, 0.2, 0.2, 0.3, 0.3, 0.7, 0.7, 0.3, 0.7, 0.5, 0.1, 0.6, 0.2, 1.4, 0.0, 0.4, 1.4, 0.7, 0.3, 0.2, 1.8, 0.8, 0.5, 0.9, 0.1, 0.7, 0.3, 0.4, 1.8, 0.4, 0.3, 0.3, 0.1, 0.7, 1.0, 4.1, 0.3, 1.1, 0.9, 0.2, 0.3, 0.6, 0.9, 0.2, 0.5, 0.9, 0.1 |

### Where the time went

Runs 23 and 24 took 3.1 and 4.9 times the limit of 3.0 cores per 60,000 players.

| players | threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|---|
| 61,250 | gateway loops | 18 | 5.7 | 15% | 16% | 0% | 1% | 68% | 32, 37, 37% |
| | main loops of data nodes | 3 | 1.4 | 37% | 9% | 0% | 1% | 53% | 45, 52, 52% |
| | scene loops | 6 | 1.0 | 14% | 4% | 0% | 0% | 83% | 17, 20, 20% |
| | query workers | 12 | 0.2 | 2% | 0% | 0% | 0% | 98% | 2, 2, 2% |
| | main loops of gateways | 6 | 0.3 | 2% | 3% | 0% | 1% | 94% | 6, 10, 10% |
| | `log` | 3 | 0.2 | 1% | 5% | 9% | 0% | 84% | 16, 17, 17% |
| 612,500 | gateway loops | 180 | 75.2 | 24% | 18% | 0% | 5% | 53% | 46, 54, 71% |
| | main loops of data nodes | 35 of 36 | 15.8 | 33% | 12% | 0% | 5% | 50% | 46, 68, 80% |
| | scene loops | 70 | 24.9 | 31% | 5% | 0% | 4% | 60% | 38, 50, 66% |
| | query workers | 140 | 13.0 | 8% | 1% | 0% | 4% | 87% | 12, 17, 26% |
| | main loops of gateways | 60 | 7.5 | 7% | 6% | 0% | 3% | 84% | 14, 21, 28% |
| | `log` | 35 | 1.5 | 1% | 4% | 8% | 1% | 86% | 13, 19, 22% |

Against ten times the base, run 24 took 56 cores more: 26 in scene loops and query workers, 18 in gateway loops, and 4 in gateways' main loops. Against run 16, the gateways' main loops fell from 9.9 to 7.5 cores, although there were more of them. The
gateway loops rose by 5.9, and scenes by 4.2; we did not find out why. The base's gateway machines were about 5% quicker than the others in the test of the hosts.

**Why the last were last.** The gateways' own p99 of `update_ack` was 72 ms at best, 76 at the median, 111 at the 90th percentile and 1.7 s at worst. For `landing` it was 303, 647, 1,049 and 2,228 ms. So the tail again came from the data side.
All three hosts of one cell withheld 1.0 to 3.6 cores. One of them had a verdict for the first 90 s, and its partners had the busiest scene loops and, at 80%, the busiest main loop. Every landing waits for that cell. We did not trace single requests.

### Faults

| fault in run 24 | result |
|---|---|
| 12,000 players sync to one station within 3 s | Their `landing` took 287 ms at the median, but **over 1% failed**. Bystanders' p99 were 492, 999 and 6,160 ms for `update_ack`, `update_delivery` and `landing`; on the median gateway, all players' were 82, 176 and 1,311. The phase includes the first 0.6 s of the next fault. |
| 14 s later, the leader of two shards is cut off and loses power | Writes resumed within 1.7 s on 54 of 60 gateways, and views within 4.5 s on 56. **On the others, writes waited 2.1 to 5.7 s and views 7 to 33 s**, and 505 connections were lost. Four of those six hosts withheld 1.4 to 4.1 cores, and their bots lagged; two did not. Afterwards, bystanders had 459, 852 and 4,456 ms, and 3.5% of their view time was incomplete. |

**Open.** The median gateway's memory rose from 0.7 to 1.6 GiB after the power loss. On the one that we read, nearly all of that came in the last 15 s, when most landings were late. We do not know what held it, or whether it would have stopped.
