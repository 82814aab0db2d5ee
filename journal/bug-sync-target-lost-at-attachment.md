# A leader change lost an empty subspace as a sync target

**Found by** a review of the journal, which admitted it.

**Symptom.** A subspace stays a target for 60 s after its last player has left. If the leader changed before its next report, no gateway learned of a short-lived one.
By reading, neither did a gateway that was detached or restarted meanwhile.

**Cause.** A departure was reported once, by the leader, to the gateways that were attached then.

**Fix.** Every replica remembers the departures within `subspace_retention_ms`, and a leader sends them with each attachment. Their times keep the retention from restarting.

**Cost.** 16 bytes per departure for a minute. No decision reads them, so they are not stored: a replica that has just restarted knows those since its checkpoint.
A gateway and the leader that both restarted within the minute can therefore still lack an older one, which the other gateways have.

**Test.** `ShardLinkTest.LeftSubspacesStaySyncTargetsAcrossALeaderChange`.
