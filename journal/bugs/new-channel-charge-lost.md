# A client that disconnected before the reply was not charged for new channels

**Found by** an independent test of budgets.

**Symptom.** With a budget of 16 public channels an hour, one account created 200 in 6 s.

**Cause.** Only the gateway charged, when the reply reached the connection.

**Fix.** Since rules version 3, the channel's shard also tells the sender's shard, which adds the charge to the stored budget. Reports merge by
their maximum, so the gateway's own charge does not count twice. Requests that are in flight together can still overdraw the budget once; the debt stays.

**Test.** `ChannelChargeTest.ShardChargesANewPublicChannelOnceAndOnlySinceVersion3`.
