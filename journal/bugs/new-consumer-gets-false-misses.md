# A new event consumer was told of misses that were none

**Found by** an independent test of the operator's tools.

**Symptom.** With 24 shards and a `limit` of 10, a consumer that began without a cursor read all retained events, and got an `expired_count` of 140.

**Cause.** A shard that the first page did not read kept serial 0 in the cursor, so a later page counted all that had ever expired there.

**Fix.** The first page reads every shard, and moves its serial past the expired events. Hiding each shard's first count instead could hide a true miss.
For the same reason, a shard that is unavailable for the first page still counts all.

**Cost.** One more read per shard for a first page with a small `limit`.

**Test.** `EventCursorTest`.
