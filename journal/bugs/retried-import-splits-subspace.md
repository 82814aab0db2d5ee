# A retried `CreateAccounts` put equal times into two subspaces

**Found by** an independent test of the core.

**Symptom.** The receiving node died while it created 3,000 accounts with one time. After the SDK's retry they were in two subspaces, apart by the time between the attempts.
`AdvanceIdleAccounts` did the same.

**Cause.** Each attempt turned the time into a subspace at its own cluster time.

**Fix.** Since rules version 3, the outcome records that cluster time. The gateway asks the first shard first, and passes its time to the others.

**Cost.** One more commit in the latency of both requests.

**Test.** `OperatorRetryTest.RetriedCreationPutsEqualTimesIntoOneSubspace` and `RetriedAdvancePutsAllAccountsIntoOneSubspace`.
