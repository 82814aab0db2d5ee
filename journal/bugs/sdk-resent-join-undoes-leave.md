# A resent JoinChannel undid a later LeaveChannel

**Found by** an independent test of the SDKs.

**Symptom.** A join waited for its shard, a later leave was acknowledged, and the connection was lost. The SDK resent only the join, and
messages arrived after the leave.

**Cause.** Neither SDK treated a join as superseded, either for a retry or for the resend on a new connection.

**Fix.** A request about the focus, the tracking or a channel is not retried once a later one has been submitted, and not resent once a later one
has been applied. It ends with `OUTCOME_UNKNOWN`.

**Tests.** `ClientRequestTest.JoinIsNotSentAgainAfterAnAcknowledgedLeave`; `test_join_is_not_resent_after_an_acknowledged_leave` in
`tests/python/test_session.py`.
