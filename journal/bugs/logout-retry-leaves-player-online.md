# A retried logout left the player online

**Found by** an independent test of the SDKs.

**Symptom.** The reply to a `Logout` was lost. `log_out()` succeeded on the retry, but the player stayed online for 10 s, and a
clock with `stops_offline` ran on.

**Cause.** To retry, the client has to log in again. The shard repeated the recorded outcome, and left that login alone. A retry
that joined a `Logout` still in flight, after a timeout, did the same.

**Fix.** The retry of a successful or pending `Logout` also ends the login that it arrives in, from rules version 3. Released
clients need no change.

**Cost.** None. The clock runs for the one round trip of the second login.

**Rejected.** Refusing the reconnection would keep the player offline throughout, but the client could learn neither the outcome of
the logout nor those of the requests before it.

**Not changed.** A login attempt that has no answer yet may be applied after a `Logout` on another connection, as after a kick. That login
times out like any other.

**Tests.** `LoginEndTest.RetriedLogoutEndsTheLoginOfItsReconnectionSinceVersion3` and
`RetryOfALogoutInFlightEndsTheLoginOfItsReconnection`.
