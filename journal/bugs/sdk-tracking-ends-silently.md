# Tracking ended silently at a reconnection

**Found by** an independent test of the clients.

**Symptom.** After `max_tracked_vessels` was lowered below a client's count, its next reconnection ended all tracking without a sign.
Removed vessels stayed in the mirror.

**Cause.** Both SDKs discarded a final refusal of a restoration, unless it concerned a channel.

**Fix.** They drop the tracked vessels and call `on_tracking_error`. Tracking a subset was rejected: only the application knows
which vessels matter. While a newer `Track` is unanswered the mirror is left to its reply, because its versions can share the refusal's frame.

**Tests.** `ClientRequestTest.ReportsARefusedRestorationOfTracking`; `test_refused_restoration_of_tracking_is_reported` in
`tests/python/test_session.py`.
