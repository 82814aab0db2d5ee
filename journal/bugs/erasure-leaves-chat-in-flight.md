# An erasure left chat that was in flight

**Found by** an independent test of the operator's tools.

**Symptom.** `account erase` succeeded while the player was chatting, and their last messages kept their text.

**Cause.** All shards got the erasure at once, and each redacted what it had. The player's shard could still forward messages afterwards.

**Fix.** The player's shard erases first. It answers `OUTCOME_UNKNOWN`, which the gateway retries, until every message of the ended login has
been answered by its channel's shard. Only then are the other shards told. The shard's part applies from rules version 3.

**Cost.** Two more commands, and steps of 50 ms while chat is in flight. While the player's shard, or that of a message in flight, is unreachable, the other shards
redact nothing. The request has no outcome then, as before, and has to be repeated.

**Tests.** `LoginEndTest.ErasureIsAcknowledgedOnceChatInFlightHasArrivedSinceVersion3` and `ChatDeliveryTest.ErasureRedactsChatThatIsInFlight`.
