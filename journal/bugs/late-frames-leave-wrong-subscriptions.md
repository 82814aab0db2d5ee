# Late frames left an old focus and an untracked vessel

**Found by** an independent test of the clients.

**Symptom.** On a slow link a `SetFocus` and a `Track` timed out and took effect, and a `Sync` was then refused. A reconnection restored the old focus,
and a vessel that was no longer tracked stayed in the mirror.

**Cause.** The SDKs ignored a landing's focus while any focus request was open. They dropped untracked vessels at the timeout, and older frames put them back.

**Fix.** In both SDKs only an open retry of a `Sync` makes them ignore a landing, and the late reply drops untracked vessels again.

**Cost.** None.

**Tests.** `BlockingClientTest.Late*`, and `test_late_*` in `tests/python/test_session.py`.
