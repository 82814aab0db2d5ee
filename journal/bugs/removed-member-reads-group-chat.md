# A removed member read group chat

**Found by** an independent test of access control.

**Symptom.** After their node's pause, removed members got messages that were sent after the removal, by delivery and by `ReadChat`. In
the same way, a new member could be refused.

**Cause.** The gateway checked a cached copy of the groups. It comes from the player's shard, in no order with the channel's shard.

**Fix.** Before a group's messages leave the gateway, and before it refuses a join or a read, `GroupBarrier` passes a read barrier on the player's
shard. Its reply follows every earlier change of the groups on the same link. Concurrent readers share one query per shard.

**Cost.** One more round trip to a shard leader for a group's join, read and delivery; a delivery's overlaps the wait for its frame. Its CPU time was not measured.

**Rejected.** Comparing the message's cluster time with the log time of the player's shard needs no query, but depends on two leaders' clocks.

**Tests.** `ChatDeliveryTest.RemovedMemberGetsNothingWhileTheRemovalIsDelayed` and `NewMemberIsNotRefusedWhileTheAdditionIsDelayed`.
