# A group join that would be refused took a channel slot

**Found by** an independent test of the fix that orders group chat with its members, which caused it.

**Symptom.** A player at `max_joined_channels`, who had been removed from a group, lost a public channel at a reconnection with `LIMIT_EXCEEDED`.

**Cause.** A group's join waits for a barrier before it is refused, and its cursor counted meanwhile.

**Fix.** Only channels that the player's known groups allow count. `max_pending_requests` bounds the waiting joins.

**Test.** `ChatDeliveryTest.RefusedGroupJoinDoesNotCountTowardTheChannelLimit`.
