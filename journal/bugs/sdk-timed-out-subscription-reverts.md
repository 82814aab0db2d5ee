# A reconnection undid a subscription that had timed out

**Found by** an independent test of the clients.

**Symptom.** A `SetFocus`, `Track` and `JoinChannel` behind a long download ended with `OUTCOME_UNKNOWN`, and visibly took effect. The next reconnection undid all three without a sign.

**Cause.** Both SDKs recorded an unknown outcome as no effect, and dropped the late reply.

**Fix.** A `Track` or `JoinChannel` that is given up in flight continues as a restoration, so its late reply counts and a refusal reaches the listener. The focus is taken from a landing
while no request about it is open. That covers a `Sync` and the server's own timeout too, and never puts an invalid focus into a login.

**Tests.** `ClientRequestTest.RestoresSubscriptionsThatTookEffectAfterTheirTimeout`, and its twin in `tests/python/test_session.py`.
