# During a replica move, `/readyz` ignored an empty voter

**Found by** an independent test of the core.

**Symptom.** While a shard moved, an operator emptied one disk at a time and waited for `/readyz` after each. The shard was lost, with 17 of 17 acknowledged launches.

**Cause.** Readiness excused every replica of a moving group, although only the arriving one may lag.

**Fix.** It excuses only the arriving replica.

**Cost.** None.

**Test.** `FailingDisk.EmptiedVoterOfAMovingGroupIsUnreadyUntilItHasCaughtUp`.
