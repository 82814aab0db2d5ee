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
