# A token that expired during an outage closed the client for good

**Found by** an independent reading of the SDKs, and reproduced against scripted nodes.

**Symptom.** The SDK refreshed its token, reached no node until that one had expired too, and then closed with `UNAUTHENTICATED`.

**Cause.** Any second refusal without a `Welcome` in between counted as proof that refreshing is useless.

**Fix.** It is final only if the token is under 10 s old. Forgetting the refusal after each other failure was rejected: with one dead
address of two, a bad token would be refreshed for ever.

The same reading suspected that a lowered `max_pending_requests` could close a client. It cannot: a `Welcome` has the gateway's current value,
and a connection accepts frames up to the highest value that it has announced.

**Tests.** `ClientConnectionTest.RefreshesAgainATokenThatExpiredDuringAnOutage`; `test_token_that_expired_during_an_outage_is_refreshed_again` in
`tests/python/test_session.py`.
