# A shard without a quorum

## Problem

Other shards kept committing, but views depended on the stopped shard in four ways. No landing ended, and no dock was shown, anywhere.

| dependency | change |
|---|---|
| Its feed passes no barrier, and a scene loads only once all shards have a feed. | `FeedSet` excludes a shard that has had no leader for 3 s. Its resume timestamp is reset, because the scenes that load meanwhile lack its vessels. |
| Its resolved time pins the low watermark, which hides every later dock. | `LowWatermark` leaves it out, and hides its vessels until its resolved time has reached the watermark again. |
| An intent that awaits it pins another shard's resolved time. | That feed also reports its resolved time without such vessels, and names them. The gateway hides them too. |
| A landing needs complete feeds. | It needs current feeds of the other shards, and is marked incomplete. |

One invariant covers all of it: a vessel is hidden, or has reported its half of every write below the low watermark.

## Options

| question | rejected | chosen |
|---|---|---|
| The stopped vessels | Frozen in the view: a visitor that was prepared before the outage would stay undocked beside a host that lists it. Blocking only the versions whose partner is unreachable fails too, since the blocked vessel's next trade would be half shown. | They leave. |
| Which intents await the shard | Recording the awaited shard in each lock changes replicated state, and misses a wait through a third shard's queue. | Those older than 400 ms. |
| When to pass old intents | Always: a queue at a busy station would hide vessels and make every view incomplete. | Only while some shard is excluded. |
| A tracked vessel | Without a version, the tracker infers a removal, which would be false. | Its row counts as missing, as in a failed fetch. |
| A gateway that reaches no leader | Excluding everything empties the views during each restart of the cluster. | It excludes nothing more. |
| Syncs | | Still refused. A sync cannot be undone, and its subspace may come from an incomplete directory. |

## Checks

The checker ignored incomplete landings. It now requires each of their versions to reflect the writes acknowledged before. It already tested
every delivery for half writes, whatever the status. It cannot tell which vessels an incomplete landing should have had, because clients do not
see which intents have stalled; `ShardOutageTest` checks that.

The simulator's fault `stop_shard` pauses a majority of one shard's replicas for 4 to 12 s, in clusters of any size.

## Measurements

`shard_outage` with 1,200 players, checked, on a busy 32-core machine: no violation, and 737 incomplete landings. The players of the healthy cell had
a p99 of 17 ms for `update_ack` and 88 ms for `update_delivery` in the worst window. The report counts a landing or login only once its view is complete, and
commands and chat for the stopped cell as infinite, so those waits read as missed.

## The stopped players' retries

Each stopped player logs in again about once a second, with a handshake, at the gateways of everybody else. From 2 s into an outage, a loop
hands out retry times at 250 a second, as it does under overload, but whatever the pressure. A cold start is paced in the same way.

| 6,000 players, 6 CPUs, one run each on a busy machine | server cores in the outage | healthy players' `update_ack` p99: outage, recovery | view gap after the return |
|---|---|---|---|
| The SDK's backoff | 2.20 | 51 ms, 86 ms | 3.4 s |
| Paced | 1.55 | 29 ms, 1,311 ms | 3.8 s |

The host's load average passed 100 at the end of the second run, so its 1,311 ms are unexplained rather than a result.

At full size those first 2 s were [20,000 handshakes a second](../measurements/faults-at-full-size.md#a-traced-run). A gateway that sees other shards commit now paces the stopped players
at once, from their disconnection on. The price: if a partition has put that shard's quorum on the other side, its players find that side only at the same pace.
Keeping them connected would also spare their return, which took [up to 38 s](../measurements/faults-at-full-size.md#checked-runs); it was not built.

Those 38 s fit a queue that collects the players: clients retry at a random node, and one with a single loop hands out times half as fast. A reconnection's delay is now at most 15 s, and
[all were back after 16 s](../measurements/faults-at-full-size.md#checked-runs-with-unbound-loops). **The quicker return has a price:** the others' `update_delivery` p99 during it was 336 ms instead of 152.
Holding the logins was rejected on paper, because four keepalives a second cost as much as the handshakes.
