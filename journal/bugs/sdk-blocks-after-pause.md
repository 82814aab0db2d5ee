# The SDKs blocked all requests after the application was paused

**Found by** an independent test of the clients.

**Symptom.** A player whose clock stops offline was paused for 60 s, and then sent an update. For about 50 s every request failed.

**Cause.** The stamp extrapolated over the pause and never fell. The queue holds a write until its stamp is reached, and all requests behind it.

**Fix.** If a `Welcome` states a time over 5 s before the newest stamp, stamps start again from that time. The writes with such stamps are sent
at once and get `INVALID_STAMP`. A running client notices an outage within 4.2 s, so its writes are still held and accepted.

**Rejected.** A limit on the extrapolation would keep stamps rising in every case. But the time of most players runs on during a pause, and
a blocking client that sleeps and then launches would get a stamp that is too old.

**Cost.** `get_stamp()` can fall, from a stamp that the player's time never reached, and so that no accepted write has.

**Tests.** `ClientRequestTest.StampFromAPauseOfBothClocksBlocksNoRequest`; `test_stamp_from_a_pause_of_both_clocks_blocks_no_request` in
`tests/python/test_session.py`.
