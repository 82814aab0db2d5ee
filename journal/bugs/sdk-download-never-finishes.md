# The SDKs downloaded one definition for ever

**Found by** an independent test of the clients.

**Symptom.** At 110 kB/s, `DefinitionCache` received a 4 MB definition four times in 150 s, and never stored it.

**Cause.** The request timed out after 30 s while its reply was arriving. Each repetition queued behind the previous reply, and timed out too.

**Fix.** A `GetDefinition` in flight outlasts the timeout while its connection does, up to half of `request_retention_ms`. The server answers every request, and a silent connection is
given up anyway. Exempting it only while a long frame arrives would not do: a repetition that waits behind another reply would still expire between the two.

**Cost.** Other requests behind such a download still time out, with `OUTCOME_UNKNOWN`.

**Tests.** `ClientRequestTest.DownloadOutlastsTheRequestTimeoutOnlyWhileItsConnectionLasts`, and its twin in `tests/python/test_session.py`.
