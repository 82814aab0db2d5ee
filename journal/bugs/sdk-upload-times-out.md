# The SDKs gave up an upload after 30 s, which then took effect

**Found by** an independent test of the clients.

**Symptom.** A launch of 3 MB at 80 kB/s ended with `OUTCOME_UNKNOWN` on an unbroken connection. The vessel was created, and the reply with its id discarded.

**Cause.** Only [downloads](sdk-download-never-finishes.md) were exempt from the request timeout.

**Fix.** A request over 64 KiB in flight also outlasts the timeout while its connection does, up to half of `request_retention_ms`. `BlockingClient` waits as long.

**Cost.** None. Small requests behind such an upload still time out, and so does an upload whose connection is lost after the timeout.

**Tests.** `ClientRequestTest.UploadOutlastsTheRequestTimeoutOnlyWhileItsConnectionLasts`, its twin in `tests/python/test_session.py`, and
`BlockingClientTest.UploadOutlastsTwiceTheRequestTimeout`.
