# A delayed retry overrode a newer focus

**Found by** an independent test of the clients.

**Symptom.** During an outage, an application changed its focus while the SDK waited 100 ms to retry an older `SetFocus`. Both were acknowledged, and the view landed on the older.

**Cause.** Both SDKs tested whether a request was superseded when they scheduled its retry, but not when they sent it.

**Fix.** They test before every send. The older request ends with `OUTCOME_UNKNOWN`. The same holds for tracking and channels.

**Tests.** `ClientRequestTest.DelayedRetryIsDroppedOnceItIsSuperseded`, and its twin in `tests/python/test_session.py`.
