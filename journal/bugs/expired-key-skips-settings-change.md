# An expired `Idempotency-Key` skipped a change of settings

**Found by** an independent test of the operator's tools.

**Symptom.** A scheduled job repeated its change with the same key, long after `request_retention_ms`. It got status 200, and nothing changed.

**Cause.** The topology keeps its newest 64 keys at any age, and the match ignored their times. Shards erase outcomes on time.

**Fix.** A key of the HTTP API matches only within the retention. An independent test then found that a node which had just started judged that by [its lagging clock](restarted-node-shifts-operator-times.md), so a change now waits until the node knows the metadata group's leader.

**Cost.** While that group has no leader, the retry of an applied change gets `OUTCOME_UNKNOWN` too.

**Test.** `OperatorRetryTest.ExpiredIdempotencyKeyStartsANewChangeOfSettings` and `RestartedNodeKnowsThatAnIdempotencyKeyHasExpired`.
