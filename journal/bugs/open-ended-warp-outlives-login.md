# An open-ended warp outlived its login

**Found by** an independent test of the time rules.

**Symptom.** A player warped at 100,000x without a `stop_time`, and sent updates to a vessel of another shard. A second
client logged in. The warp went on, and the second client's keepalives extended it without limit.

**Cause.** A write in flight is stamped on another shard with a copy of the clock, so the logout leaves the clock alone
until the last pending request has finished. That deferred step ran only for a player who was still offline. The same
happened to a client that reconnected after a timeout or a `Logout`.

**Fix.** A login that does not resume the current one ends that one first. If its warp cannot end yet, the new login gets
`UNAVAILABLE`, which clients retry. A kick already worked in this way. The rule needs no new state: a clock that is in
an open-ended warp after the logout says it all. It applies from rules version 3.

**Cost.** Such a login takes a second attempt. If the other shard is unreachable, it waits for up to `warp_timeout_ms`,
at which the warp ends by itself.

**Rejected.** Ending the warp at once would stamp the write in flight in the player's future. Admitting the login and
ending the warp later would have to hold back all its writes meanwhile, or they would defer the end for ever.

**Tests.** `LoginEndTest.OpenEndedWarpEndsWithALoginThatHasAWriteInFlight` goes through another client's login, a timeout, a
logout, a kick and an erasure. [A restore](restore-reported-as-login-replaced.md) is the sixth way.
