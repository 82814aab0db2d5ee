# A lost Welcome made a new login look resumed

**Found by** an independent test of the clients.

**Symptom.** A login timed out, and the first reconnection broke before its `Welcome`. The second had `is_resumed`, so the game never took control of its vessel again.

**Cause.** The flag said that the login had had an earlier connection, which the client need not have heard of.

**Fix.** It also needs a `previous_login_id` of the same login. The gateway decides this, so no rule of the shards changes, and released SDKs gain too.

**Cost.** A client that sends no `previous_login_id` is never told that its login was resumed, although it keeps its controls.

**Test.** `ResumedLoginTest.NeedsAWelcomeOfTheSameLogin`.
