# An expired `Idempotency-Key` skipped a change of settings

**Found by** an independent test of the operator's tools.

**Symptom.** A scheduled job repeated its change with the same key, long after `request_retention_ms`. It got status 200, and nothing changed.

**Cause.** The topology keeps its newest 64 keys at any age, and the match ignored their times. Shards erase outcomes on time.

**Fix.** A key of the HTTP API matches only within the retention.

**Cost.** None.

**Test.** `OperatorRetryTest.ExpiredIdempotencyKeyStartsANewChangeOfSettings`.
