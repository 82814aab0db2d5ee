# A late retry of `ChangeSettings` undid later changes

**Found by** reading, while the same defect of other operator requests was fixed.

**Symptom.** After `request_retention_ms` and 64 other changes, a retry on an operator's connection set the old value again.

**Cause.** The topology dropped the request's key without a trace.

**Fix.** It keeps the highest dropped request id of the last 1,024 clients, as a [shard does](expired-retry-applies-twice.md). A request at or below it gets `OUTCOME_UNKNOWN`.

**Cost.** At most about 25 kB of topology.

**Test.** `OperatorRetryTest.ExpiredChangeOfSettingsIsNotAppliedAgain`.
