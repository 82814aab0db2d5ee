# A refused LeaveChannel ended the channel's delivery

**Found by** an independent test of the SDKs.

**Symptom.** A `LeaveChannel` that was never sent failed with `UNAVAILABLE`, which means no effect. The next connection did not join the channel.

**Cause.** Both SDKs erased the membership when the request was submitted.

**Fix.** They erase it when the leave is acknowledged, or given up with `OUTCOME_UNKNOWN`. A connection that begins in between joins
and then leaves. The retry of such a join waits for the application's requests about the channel, as those of the focus and the tracking do.

**Tests.** `ClientRequestTest.RefusedLeaveKeepsTheChannel`; `test_refused_leave_keeps_the_channel` in `tests/python/test_session.py`.
