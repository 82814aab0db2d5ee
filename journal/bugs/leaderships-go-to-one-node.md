# A lost node's leaderships all went to one node

**Found by** the nodes' metrics in [full-size runs](stalls.md).

**Symptom.** After a kill, one of three remaining data nodes led 12 shards and saturated, while the others led 6 each.

**Cause.** The order in which followers campaign depended only on their ids and the term, which all groups share. A clean stop chose by the parity of the shard id,
which is the same for all shards of one of four or six nodes. A slow disk chose the first of equal followers. Nothing moved a leadership except back to its preferred node.

**Fix.** Groups with the same voters alternate that order, and the successor of a clean stop. That is not enough, because the follower with the leader's last frame
wins every election. So `InterimLeaderBalancer` transfers a leadership once a node has, for 1 s, stood in for two shards more than another replica. The recipient must serve,
keep up and lead its own shards, which excludes a restarted node and a slow disk. No rule of voting and no stored placement changes.

**Limits.** Only replicas can lead, and a node's shards usually have the same two other replicas. Four data nodes therefore end at 9, 9 and 6, not at 8 each, and other cells take nothing.

**Feeds** do not have this defect: with three or four data nodes, no survivor gets more than half of a lost node's, rounded up. With six, one got up to 4 of 6. In a cell of five,
a feed often needs two replacements, and one survivor can get nearly all. That is unchanged; gateways plan anew after 15 to 30 s.
It breaks no promise, by a reading of the documents: none says how feeds are divided, the failover times hold only while the data nodes have CPU left, and a view that lags says so.
A survivor of five or six data nodes therefore needs spare CPU for nearly all of a lost node's feeds. No small fix was found: each gateway covers its shards with the fewest nodes, without knowing
the others' choices, and [more feeds per gateway](feeds-fragment.md) have caused stalls.

**Cost.** Up to half of those shards change their leader a second time, at five transfers a second, and each at most once a minute per node.

**Tests.** `InterimLeaders.*` and `FeedCoverTest.NoSurvivorGetsMostFeedsOfThePool`.
