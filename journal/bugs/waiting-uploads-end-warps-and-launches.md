# Slow uploads ended other players' warps, and got their launches refused

**Found by** an independent test of the clients.

**Symptom.** Five players launched 2 MB each over WebSocket at 110 kB/s. A sixth player's launch of 300 kB got `INVALID_STAMP` after 19 s, and a seventh player's
open-ended warp ended during a `ChangeDefinition`. The warp also ended over TLS, behind twelve uploads of 4 MB.

**Causes.**
1. Every WebSocket message over 32 KiB reserved 8 MiB of the input budget, which holds five of those.
2. A warp was extended only by bytes that the node read, and it reads none while an upload waits.
3. That wait counts against `max_stamp_age_ms`.

**Fix.**
1. An unfragmented message reserves the size in its header. Both small requests of the case now take 2.7 s.
   A second test found that a ping without its payload, after a first fragment, made the message look finished: 100 players grew a node by 1,118 MiB. That case reserves 8 MiB again.
2. While reading is paused, a client is active if the unread bytes in its socket grow.
   Counting every pause as activity was rejected: a dead client's warp would run on.

**Cost.** Two system calls per liveness check of a paused connection.

**Undone.** We also counted a full receive window as activity. An independent test showed a silent client behind a proxy warping for 68 s instead of 7 s, which is 70 more days at 100,000x.
That cannot be reversed, whereas a warp that ends early can be started again. So cause 2 remains for an upload that fills the window.

**Open.** Cause 3 remains when the budget is really full, and a fragmented message still reserves 8 MiB, because its size is unknown. The refusal is true, and has no effect.
A fix was considered but not written: the wait would have to enter the replicated command, and it has no bound, whereas the cleanup floor relies on a bound on the age of stamps.

**Later.** The upload of a player in an open-ended warp is read at any speed, as long as it fits the pool for waiting uploads, and the large case below passes. The warp still ends if that pool is full too.
Removing that needs a frame that asks for memory before the upload, so that keepalives do not queue behind it. Disconnecting the client instead was rejected: the upload would lose its position each time.

**Tests.** `WebSocketTest.UnfragmentedLongMessageIsReportedWithItsSize` and `IncompletePingDoesNotDetermineTheMessageSize`. In `tests/python/test_slow_uploads.py`, `test_paused_upload_ends_the_warp_of_a_silent_client_only`,
and `test_launch_succeeds_after_a_long_wait_for_the_input_budget`.
