# Four stalled detaches blocked a player's other detaches

**Found by** a review of the code. Reproduced in the simulator with two of six data nodes down.

**Symptom.** A `Detach` whose shards were all reachable got `UNAVAILABLE` after 5 s.

**Cause.** A connection read the hosts of four detaches at a time. One that waited for a shard without a quorum, or for an earlier write, kept its slot.

**Fix.** The limit is per shard. A read that waits for an earlier write takes no slot; four of those are checked every 5 ms, in turn.

A connection's look-ups also run four at a time. They only wait for each other and are not refused for it, so they are unchanged.

**Cost.** Up to four reads per shard and connection.

**Tests.** `LostQuorumTest.DetachesThatAwait*`.
