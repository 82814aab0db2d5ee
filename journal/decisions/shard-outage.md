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

The simulator's fault `stop_shard` pauses two replicas of one shard for 4 to 12 s.
