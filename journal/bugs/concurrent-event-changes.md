# Overlapping changes of an event left the shards with different ceilings

**Found by** two independent tests, of the core and of the operator's tools.

**Symptom.** Two operators set one event through different nodes, and both succeeded. For good, 13 of 18 players had another ceiling than
the listed one.

**Cause.** The gateway sent the change to every shard, and each kept whichever arrived last. A gateway that died in between left the
same split.

**Fix.** Since rules version 3, shard 0 decides and sends the change through its mailboxes, which are ordered and survive any failure. The
gateway's command to each other shard only waits for that message, so success still means that all shards have the change. Sending the whole table
would also have repaired earlier splits, at up to 1,000 events a message; setting an event again repairs it.

**Cost.** One mailbox message per shard, and often one retry of 50 ms.

**Tests.** `EventTest` in `tests/unit/shard/event_test.cc`, which also shows the old outcome under version 2.

This fix broke [a change that was in flight at the upgrade](event-in-flight-at-upgrade.md).
