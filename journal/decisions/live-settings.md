# Changing settings on a live universe

## Problem

Settings were part of the founding topology. Every shard read the node's copy, so changing it would let
replicas decide one log entry differently, at once or in a later replay.

## Options

None was measured.

1. **Shard 0 decides, and shard links tell the gateways.** But a node needs the settings before any shard has a
   leader, and a backup takes them from the topology. There would be two sources.
2. **The metadata group decides, and each shard logs its own switch** (chosen). The topology already reaches every
   node and every disk. A leader whose node knows a newer version proposes it, so the change completes even if the
   node that served the request dies.

A shard that has no stored change uses the epoch's founding settings, which the topology therefore keeps. A stored
change names its epoch; otherwise it would override the `--setting` of a restore.

## What assumed constant settings

| assumption | failure | fix |
|---|---|---|
| The gateway's validation gives a retry the same result. | After a limit is lowered, the retry of an applied write is refused. | Such refusals go through the shard's log, without the request's content. |
| A client obeys `max_pending_requests`. | A frame in flight, or any frame of a client that ignores the change, closes the connection. | A connection keeps the highest frame limit that it was told. |
| The earliest valid stamp never decreases. | A higher `max_stamp_age_ms` reaches below the promised cleanup floor. | The switch stores each account's earliest stamp. |
| Expired chat stays expired. | After a change to unlimited retention, pages have gaps and never complete. | The switch stores the expiry time that was reached. |
| Unlimited exact retention has no detail. | Detail from before the change is dropped at once. | It keeps its former retention. |
| The orbit index widens queries by the tolerance. | After lowering it, vessels that were thinned earlier are missed. | Tolerances cannot decrease, in a restore either. |

## A bug that the simulator found

The first version wrote the new settings in a frame of their own, so that two changes could not merge in one
protobuf field. That frame stated the player's time without the view. In 1 of 60 seeds a fast warp had just ended,
and the checker reported a view that stayed complete without a landing. The settings now wait, as a flag, for the
next ordinary frame.
