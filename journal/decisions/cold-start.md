# A cold start with every player waiting

## Problem

In [`mass_login`](../measurements/optimized-builds.md#mass_login), views were complete 35 s after the restart, the server was saturated for 30 s, and the longest write gap ended 60 s after the outage.
The bots got 2.7 million `INVALID_STAMP`. [The upgrade](../measurements/orchestrators.md#the-upgrade) never recovered.

## Causes and changes

Unless stated, the figures are single runs with 6,000 players and three one-loop nodes on three CPUs of a busy 32-core machine. They are counters, because times there vary by seconds.

| cause | change | before | after |
|---|---|---|---|
| A disconnected client's stamps stand still, and it queued 30 s of updates. All were sent at the `Welcome`, and refused if that came over 10 s late. | From 5 s on, only the last update of a vessel and stamp stays queued. | 397,000 commands in the first 8 s | 51,000 |
| A starting gateway refused each login after its handshake, and then paced the retries at 250 a second and loop, which is 16 s for 60,000. | It holds reconnections. | 2,798 disconnections in 8 s | 24 |
| Clients chose random nodes, and moved back later. | They try their former node after each backoff. | 1,472 moves in 30 s | 776, in a run that also had the previous change |
| One thread loaded the replicas in turn, and each late shard got feeds of its own. | The query workers load them, and a node starts them together. | 27,000 scene queries, on 21 CPUs | 8,100; 24,000 in a run in which the nodes finished 2 s apart |
| That difference between nodes. | A gateway holds reconnections until it has reached all shards. | | not measured alone |
| A bot repeated no update after `INVALID_STAMP` or during a warp, so its write gap lasted until its next activity. | It sends its current state 250 ms later, as the documentation tells a game to. | write gap 60 s, and 59 s with the first change | 35 s, of which 30 are the outage |
| Refused new logins and reconnections shared one schedule of retries, so the former could postpone the latter by 40 s. | Two schedules. | | a unit test |
| A configuration of the release gave a data node one loop for commits and scenes. | It gets an unpinned scene loop. | | see the upgrade below |

So **the 60 s were mostly the meter's**: the cluster accepted writes, but that bot sent none.

## Wrong guesses

- **Extrapolated stamps.** The SDK stops extrapolating when it loses its connection. The stamps were too old, not too new.
- **The queued updates as the cause of the saturation.** With only the first three changes, a full-size run had **not recovered 36 s after the restart**, on a host that withheld 1.6 cores. Shards got
  their leaders at one per 1.3 s, because loading took about 13 s of CPU per node, at a low priority beside the handshakes. Gateways opened 527 feeds, which ran 238,000 queries, and held logins
  timed out after 10 s and came back. At a tenth of the size, loading takes a second and none of this shows.
- **TLS.** All 60,000 handshakes of that run were done after 6 s, while the replicas were still loading. Session resumption would therefore not shorten a cold start, and was not built.

## Rejected

| option | why not |
|---|---|
| Stamping queued updates again | A state belongs to its stamp. |
| Coalescing at once | Updates that are queued during a failover are acknowledged today, and programs may rely on that. |
| Accepting redirects after an outage | It costs a second handshake, and the pool has no loads yet. |
| A thread pool for loading | The query workers are idle until a replica serves. |
| Exceeding `max_connections` for a returning player, or displacing a new one | The first ends a hard limit. With the second, the displaced player returns as a reconnection. At that limit a returning player is still refused. |

Released SDKs still send their whole queue, and choose random nodes.

## Full size

One run each of the code of b6052f84 before its last rebase, without profile guidance, on a quiet 32-core Intel machine with 21 CPUs for the nodes. The earlier figures are from AMD hosts, and the orbit index has become
faster since, so the difference is not these changes' alone.

`mass_login`, cut to 75 s and checked: no violation, **views complete 13.4 s and writes resumed 9.2 s after the restart**. No `INVALID_STAMP` remained. The bots still counted 3.6 million `UNAVAILABLE`, which the SDK
issues itself for replaced and expired updates. There were 464 `OVERLOADED`; we did not verify that all went to new logins.

| seconds after the restart | what happens | busiest threads |
|---|---|---|
| 0 to 2 | 58,000 handshakes | gateway loops, 12 of 15 cores |
| 1 to 4 | the replicas load | query workers, 8 of 9 |
| 4 to 6 | the logs are applied, and all logins are granted | main loops, 2.4 of 3 |
| 6 to 13 | 60,000 landings, with 130,000 queries | scene loops, 2.6 of 3 |

The server never took more than 14 of its 21 CPUs in the last phase, so the scene loops are the limit. They ran 4.6 queries for each of the 28,000 scenes, where one would do: the gateways opened 420 feeds,
presumably because replicas begin to serve one by one as they apply their logs. That is the next thing to remove.

From 22 s after the restart to the end, about 2% of each second's landings were late. Players began to move to other nodes at that time; we did not trace it.

The upgrade recovered: [the longest view gap was 15.8 s](../../docs/performance.md#upgrade). It had 10,415 `INVALID_STAMP` instead of 2.4 million. The scene loop's own share of that was not measured.
