# Gateways kept up to 18 feeds, and saturated one data node

**Found by** full-size runs of a rolling restart: with half of the CPU idle, a clean restart of one machine stopped views for 12 s,
and a kill during repair for 18 s.

**Cause.** Shards that become available one by one, as after a restart of all nodes or while replicas move, each get a feed of
their own. A node queries every scene once per feed. Each node's metrics, sampled every second, showed 15 to 18 feeds per gateway
instead of 2. In the worst run one data node served 136 feeds and another only its own. The first was saturated before the
restart of any machine, so every fault added to a backlog that never drained.

Gateways did plan their feeds anew, but only after routes had been stable for one to two minutes, and each fault or returning
leadership restarted that wait. A run was spared only if its gateways still had under 65 scenes when the last shard opened,
which is why one of our three runs had no long stall.

**Fix.** A gateway merges its feeds from one node once they are 5 s old. That moves no shard, so it need not wait for stable routes,
and the merged feed resumes without a query. It waits while a feed still reloads scenes, or could not resume. A scene that a landing awaits keeps its
priority on the new feed.

The new plan now follows after 15 to 30 s. In one run a returned node had served no feed for 80 s beside three saturated ones.

**Cost.** One more resumption about 6 s after a failover. It took 0.6 s on a saturated node, in which views can be incomplete.

**Tests.** `FeedResumptionTest.FeedsFromOneNodeMergeWithoutAQueryWhileRoutesChange` and
`DataNodeOverloadTest.FeedsOfABusyGatewayReturnToARecoveredNodeWithinHalfAMinute`. [stalls.md](stalls.md) has the runs.

**Wrong guess.** We first suspected the scheduling classes, and the settled times that landings now need.
