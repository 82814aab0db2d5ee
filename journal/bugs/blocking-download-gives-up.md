# `BlockingClient` gave up a download after 60 s

**Found by** an independent test of the clients.

**Symptom.** `get_definition()` of 4 MB at 55 kB/s always ended with "the client's event loop did not run".

**Cause.** Each call waited at most twice the request timeout, but the `Client` gives a download half of `request_retention_ms`.

**Fix.** That call waits for the request timeout plus the retention, so the `Client` decides.

**Cost.** None.

**Test.** `BlockingClientTest.DownloadOutlastsTwiceTheRequestTimeout`.
