# An acknowledged join delivered nothing

**Found by** an independent test of the clients.

**Symptom.** During an outage of a channel's shard a player joined twice. The first join timed out, the second succeeded, and no message arrived.

**Cause.** Both shared one cursor, which the first one's failure deleted.

**Fix.** The cursor counts its joins in flight, and is deleted only when the last has failed and none has succeeded.

**Cost.** None.

**Test.** `ChatDeliveryTest.FailedJoinDoesNotCancelALaterOne`.
