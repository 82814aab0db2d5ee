# A first login on a restarted node started in an empty subspace

**Found by** an independent check of recorded requests against the promises.

**Symptom.** All online players were on day 1, and the reference time on day 300. Of 50 accounts that were created by a login on a node that had
just restarted, 25 started on day 300.

**Cause.** The gateway chose the initial subspace from its subspace directory before the shards had reported their populations.

**Fix.** A login first asks for an existing account. If there is none, the gateway passes a [`DirectoryBarrier`](sync-lands-in-former-event.md) on
all shards, chooses the subspace, and submits a second login that creates the account.

**Cost.** None for an existing account. A first login takes a second commit and a read of every leader. It waits while any shard is unreachable,
unless `start_beside` names an account. `LostQuorumTest` therefore creates its accounts before the outage; its assertions are unchanged.

**Test.** `OutdatedDirectoryTest.FirstLoginOnARestartedNodeStartsInThePopulatedSubspace`.
