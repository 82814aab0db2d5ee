# The SDKs reported the end of tracking after a newer Track had succeeded

**Found by** an independent test of the clients.

**Symptom.** `max_tracked_vessels` was lowered during an outage, and the application tracked fewer vessels in `on_welcome`. It got their versions, then `on_tracking_error`,
and discarded them. Tracking them again brought no version, because the connection still tracked them.

**Cause.** Both SDKs reported the refusal of the restoration although a newer `Track` was unanswered.

**Fix.** In that case the restoration is repeated once that `Track` has its outcome. After a success it names the new vessels, and changes nothing. After a refusal it names
the old ones, is refused again, and is then reported.

**Cost.** One more `Track`.

**Tests.** `ClientRequestTest.RefusedRestorationIsReportedOnlyIfTheNewerTrackFails`, and its twin in `tests/python/test_session.py`.
