# An abandoned first login replaced the player's newer client

**Found by** an independent test of the clients, with a delaying proxy.

**Symptom.** A client gave up its first connection, logged in on another and logged out. The player started a second client. The first `Login` then arrived, and closed
that client with `LOGIN_REPLACED`.

**Cause.** Only `previous_login_id` showed that a login was outdated, and a client has none before its first `Welcome`.

**Fix.** From rules version 3 on, a login without one gets `LOGIN_REPLACED` if another client has replaced its `client_id` within `request_retention_ms`. The session already
held the replaced clients that had sent updates, and now also holds the last 16 others. A node closes a connection that sends no `Login` for 10 s, so that period is ample.

A client that was never logged in leaves no such record. Its late `Login` is a request that takes effect late, and cannot be told from that of a new client.

**Cost.** A client that was replaced needs a new `client_id` to take the login back within that period. Both SDKs always choose one.

**Test.** `LoginEndTest.DelayedFirstLoginOfAReplacedClientEndsNoNewerLogin`.
