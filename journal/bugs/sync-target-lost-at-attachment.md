# A leader change lost an empty subspace as a sync target

**Found by** a review of the journal, which admitted it.

**Symptom.** A subspace stays a target for 60 s after its last player has left. If the leader changed before its next report, no gateway learned of a short-lived one.
By reading, neither did a gateway that was detached or restarted meanwhile.

**Cause.** A departure was reported once, by the leader, to the gateways that were attached then.

**Fix.** Every replica remembers the departures within `subspace_retention_ms`, and a leader sends them with each attachment. Their times keep the retention from restarting.

At first they were kept in memory only, so a restart of the gateway and the replicas still lost them. An independent test showed that with a rolling restart.
From rules version 3 on they are shard records.

**Cost.** One record per subspace that a shard's players have left, until its first departure after the retention.

**Tests.** `ShardLinkTest.LeftSubspacesStaySyncTargetsAcrossALeaderChange`, `SyncTargetTest`.
