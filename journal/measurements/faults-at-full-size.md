# Slow machines, a cold start and three zones at full size

Commit 2b5aa3b6 on a 32-core machine, without profile guidance: 60,000 players, three machines of 7 CPUs, bots on 11 CPUs with
`--bots-per-udp-socket 1024`. One run each, unchecked. The first four faults ran one after another in one scenario, 60 s apart, through the peer proxy.

## Slow machines

A wait is late in a second in which over 1% of its samples exceed the limit. Single seconds with 1 to 4% of late acknowledgements occur without faults too.

| fault | last late second after the onset | write gap, view gap | p99 from 10 s on, ms: `update_ack`, `update_delivery`, `landing` | lost connections |
|---|---|---|---|---|
| none | | | 17, 88, 96 | |
| link 100 ms slower | 7; `correction` 9 | 0.9 s, 2.1 s | 19, 88, 96 | 0 |
| 5% loss | 9; then 1 to 5% of deliveries until 13, and of corrections until 17 | 1.3 s, 2.5 s | 23, **113**, 102 | 4 |
| a quarter of the CPU | **14**; `correction` 18 | 8.1 s, 11.8 s | 23, **4,719**, **9,437** | 30,525 |

The load returned within all limits after the slow link. Under loss, the verdict ended early and came again, which made 23% of the chat late for one second.
Under the quota it ended after 24 s, while the quota lasted, and up to 7% of the acknowledgements were late in the last 4 s.

The quota is a failure in effect: the node falls seconds behind before its verdict, and its clients time out instead of following hints.
Half as many connections again were lost as that machine had, so the other machines or the new connections timed out too.

## A cold start

**The 45 s are missed:** 55 s after the restart, when the run ended, 88% of the landings were still late.

| seconds after the restart | server cores | bot cores | what happened |
|---|---|---|---|
| 0 to 25 | 16 to 21 | 7 to 10 | Handshakes, and up to 30 s of queued updates from each pilot. The run had 2.9 million `INVALID_STAMP`. |
| 21 | | | One node [shed its players](../decisions/slow-nodes.md#false-verdicts) for 10 s. |
| 25 to 55 | 10 to 14 | 5 to 7 | Acknowledgements were on time. The scene loops were up to 97% busy, with half of the CPUs idle. |

The scene loop is the limit of the second part. The first should shrink with [paced retries](../decisions/shard-outage.md#the-stopped-players-retries), which this commit lacked.

With 240 players, views were back 2.2 s after the restart, but the write gap was 51 s. A bot whose last update had timed out sent no other
until its next activity. Since they repeat it, the gap is 31.7 s, of which 30 s are the outage.

## Three zones

Machines 2 ms apart, with 2 ms syncs. Before the fault, p99 was 25 ms for `update_ack`, whose limit is 29 here, 90 for `update_delivery`, 106 for `landing`, 49 for
`command` and 72 for `chat`. The links between nodes carried 51 MB/s over the whole run. That includes links within a machine, since the descriptor limit forced three processes on each.

When one zone went silent, **writes waited up to 4.8 s and views 7.4 s**, against targets of 2 and 5 s; 20,542 players had to reconnect. Most waits held again after 5 s.
For as long as the zone was silent, 8 to 27% of the logins in many seconds took over 2 s, probably because a new client tries a random address, and the stopped process's kernel accepts it.

## A traced run

a9193786 with racing logins, spread idle logins, exits bounded at 1.04 times the mean, a window of 500 and immediate redirects. Unchecked, on the layout above, with 2 ms zones.
Four faults followed each other. A temporary patch logged each bot's dials and gaps, and the nodes' metrics were read twice a second.

| fault | result | cause, by the timeline |
|---|---|---|
| silent zone | Write gap 1.98 s, view gap 4.8 s; slowest logins 1 s | 4,200 pilots dialed at 0.8 s, and the other 14,600 clients timed out between 1 and 2 s. The two machines welcomed 5,400 a second, with gateway and scene loops at 100% from 1 to 4.5 s. The longest write gap was a pilot whose timeout took 1.8 s, perhaps after an upload. |
| 5% loss | Late until 10 s | The verdict came within 2 s. The machines had 27,000, 28,000 and 5,000 players, since the third had regained only 125 a second. It took nearly all exits, at its limit of 4,300 a second. 2,123 moves timed out in its queue, and were repeated 3 s later. |
| a quarter of the CPU | Late until 12 s, corrections until 15 s; 12,613 lost connections | The machines had 2,000, 29,000 and 29,000 players. The clients that timed out went to the full machine, which ended with 41,000 and up to 3,700 queued landings. |
| the same, later | The verdict ended during the quota | The load test had no threads on a node with pinned loops. |
| 32 s of `shard_outage`, a second cluster | Healthy players' logins waited up to 7.7 s | The stopped players dialed 20,000 times a second for 3 s, before their retries were paced. |

**A wrong guess above:** the 30,525 lost connections need no timeouts on other machines. The earlier faults had probably left that machine with half of all players, as here.

## Checked runs

The commit "Refill a machine in 15 s at the soonest", without profile guidance, on 21 and 11 CPUs. One run each, with the load offered and **no violation**.
Other changes of the same hour made scenes, frames and bots cheaper, so no change has a gain of its own at full size.

| fault of `slow_machine` | last late second | write gap, view gap | p99 from 10 s on, ms: `update_ack`, `update_delivery`, `landing` | lost connections |
|---|---|---|---|---|
| none | | | 17, 88, 96 | |
| syncs 30 ms late | 5, with 3% of acknowledgements | 0.2 s, 0.1 s | 18, 88, 106 | 0 |
| syncs 100 ms late | 4, with 1% of landings | 0.3 s, 0.3 s | 24, 88, 188 | 0 |
| link 100 ms slower | 6; 1% of corrections until 9 | 1.0 s, 1.8 s | 17, 88, 98 | 0 |
| 5% loss | 10; **again from 19 to 23**, with up to 15% of deliveries | 1.9 s, 4.1 s | 17, **164**, **262** | 3 |
| a quarter of the CPU | **11** | 5.2 s, 10.0 s | 16, **117**, **6,029** | 10,201 |

The second disturbance under loss is not traced. Each fault had one verdict, which ended 10 to 18 s after it. No return lost a connection. After the slower disk's return,
`chat` had a p99 of 100 ms and `update_ack` missed its p99.9; the other returns met every wait.

| `three_zones` | `update_ack` p99, ms; the limit is 29 | `login` p99, ms | MB/s between zones |
|---|---|---|---|
| before | 26 | 147 | 41 |
| one zone silent, from 5 s on | 27 | 1,409 | 23 |
| after its restart | **41**, for about 15 s; `command` **104** | 319 | 95 |

The write gap was **2.09 s** and the view gap 4.1 s, with 18,958 lost connections.

`shard_outage` ran on another 32-core machine, where other programs disturbed the ramp. From 5 s into the outage, the players of the healthy cell had a p99 of 14 ms (solo) and **37 ms** (groups)
for `update_ack`, 88 for `update_delivery`, 86 for `replay` and 92 for `chat`. The checker examined 28,013 incomplete landings. In the 15 s after the restart their `update_delivery` p99 was **152 ms**.
The stopped players returned at their retry times, so **the longest write gap after the restart was 38 s**. The report still cannot time a login or landing that rightly stays incomplete.

Simulator seeds 8800001 to 8800400 passed shortly before that commit, and 8900001 to 8900200 with it.

## Checked runs with unbound loops

88b15495 with the six changes from "Move feeds off a disk whose reads are slow" to "Bound a tick's catch-up at an eighth of the window". No profile guidance, 21 and 11 CPUs, one run each, with the load offered and **no violation**.
A temporary patch logged the bots' dials, and all metrics were read once a second. The import and ramp of `three_zones` overlapped the check of `slow_machine`.
The loops were unbound for the first time, other changes had landed, and no run lacks only one change. So **no change has a gain of its own at full size**.

### `slow_machine`

The host withheld up to 2.9 cores. In calm seconds up to 92% of the acknowledgements were late, and their p99 was 26 ms before any fault. `slow_disk` now delays a tenth of the reads too.

| fault | most waits recover after | write gap, view gap | p99 from 10 s on, ms: `update_ack`, `update_delivery`, `landing` | lost connections |
|---|---|---|---|---|
| disk 30 ms late | 3 s | 1.1 s, 0.3 s | **57, 117**, 156 | 0 |
| disk 100 ms late | never | 1.3 s, 3.7 s | **96, 1,147, 1,999** | 0 |
| link 100 ms slower | 6 s | 0.8 s, 1.0 s | **42, 106**, 135 | 0 |
| 5% loss | **12 s** | 2.8 s, 7.8 s | **48, 369**, 238 | 135 |
| a quarter of the CPU | **14 s** | 7.2 s, 13.7 s | **74, 7,995, 11,272** | 13,739 |

Every return missed `update_ack` and `update_delivery` too, and lost no connection.

| fault | what the trace shows |
|---|---|
| disk 100 ms late | The node read 16 to 80 batches a second, and their mean was 0.3 to 5 ms. That is below the read verdict's bound in most samples, although up to 13% of a second's landings were late. **Its feeds were still there 19 s into the fault.** Landings were worst from 23 to 26 s, and 88 MB/s passed between machines instead of 40. Those seconds were not printed, so the cause is unknown. |
| 5% loss | The verdict came after 1.7 s. The machines had 25,000, 25,600 and 9,300 players, and the targets took 2,000 to 4,000 a second with gateway and scene loops at 100%. That overload degraded up to 1,800 views, which took until 23 s to recover; 1 to 8% of the deliveries were late until then. A feed returned at 17 s and merged at 21 s, and those two seconds had the most. |
| a quarter of the CPU | The verdict came after 2.1 s, and changed between CPU and network four times. The machines had 4,800, 29,000 and 26,200 players. The targets were saturated from 3 to 13 s. The starved machine's gateways moved 187 shards for lag to those targets, before and beside the verdict. Up to 2,300 views were degraded, and 1 to 8% of the deliveries stayed late for most of the fault. |

So the targets' cost per login sets the time, not the detection or the redirects. Degraded views are the likely cause of the late deliveries afterwards; the earlier run's 19 to 23 s may have been these, or a feed's return.

### `three_zones`

The host was quiet. `update_ack` p99 was 25 ms before the fault and 28 ms from 5 s into it, against a limit of 29. **The write gap was 1.55 s and the view gap 4.17 s**, with 20,383 lost connections.
The longest gaps were pilots who timed out after 0.94 s and waited 0.7 s for their `Welcome`.

After the restart, the worst window had **34.8 ms** for `update_ack` and **102 ms** for `command`. The catch-up took 13 s at 70 MB/s from each survivor. Meanwhile 3 to 15% of the survivors' acknowledgements took over 25 ms, against 1%,
and their syncs took 3.5 to 5.7 ms instead of 3.2; all nodes share one disk here. The restarted machine's gateway-only nodes took 12,000 players before its replicas served any feed, so the survivors' scene loops rose from 40 to 60%.

### `shard_outage`

The host was quiet. From 5 s into the outage, the healthy players had a p99 of **13.6 ms** for `update_ack` and 88 ms for `update_delivery`, beside 2,400 refused logins a second. Their chat's p99 cannot be told from messages for the stopped cell in this output.
The stopped players had all logged in **16 s after the restart**. In the first 15 s, `update_ack` p99 was 22 ms, but `update_delivery` was **336 ms**, against 152 with the slower return. The surviving replica of the stopped cell had 65 feeds
and ran up to 20,000 queries a second for 6 s, since each returning shard opened a feed of its own.

Simulator seeds 9310001 to 9310200 passed with the same changes.
