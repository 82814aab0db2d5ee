# A short timeout ended the logins and warps of healthy clients

**Found by** an independent test of the clients.

**Symptom.** With `login_timeout_ms` or `warp_timeout_ms` at 2 s, idle clients of both SDKs lost their logins or their open-ended warps.

**Cause.** They sent a keepalive every 3 s, whatever the settings.

**Fix.** The interval is at most a third of the shorter timeout, and follows changes of the settings.

**Tests.** `ClientConnectionTest.SendsThreeKeepalivesWithinAShortTimeout`; `test_keepalives_follow_a_short_timeout` in `tests/python/test_session.py`.
