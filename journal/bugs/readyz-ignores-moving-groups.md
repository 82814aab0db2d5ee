# During a replica move, `/readyz` ignored an empty voter

**Found by** an independent test of the core.

**Symptom.** While a shard moved, an operator emptied one disk at a time and waited for `/readyz` after each. The shard was lost, with 17 of 17 acknowledged launches.

**Cause.** Readiness excused every replica of a moving group, although the group depends on most of them.

**Fix.** It excuses only the arriving replica, [until it votes](readyz-excuses-arriving-voter.md), and a departing one whose log shows that it no longer votes. The first fix lacked the latter, and an independent test
found that all old nodes then failed `/readyz` during `cluster add`.

**Cost.** None.

**Tests.** `FailingDisk.EmptiedVoterOfAMovingGroupIsUnreadyUntilItHasCaughtUp` and `HealthyNodesStayReadyWhileTheirReplicasDepart`.
