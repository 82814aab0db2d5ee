# An operator's concurrent reads exhausted a node's memory

**Found by** an independent test of the clients.

**Symptom.** A moderator requested 1,000 chat pages of 2 MB at once. The node fell silent, the SDK repeated them elsewhere, and two of three nodes aborted at their cap of 2 GiB.
250 such HTTP requests took a node to 1,405 MiB, and delayed a player's write by 18 s.

**Cause.** Only players' reads were queued. Those of operators all started at once, even on a congested connection.

**Fix.** A connection runs four page reads at a time, and starts none while it is congested. A node runs eight, those of the HTTP API included. A read stops counting
against the eight after 1 s, so that reads that wait for a lost shard or the object store do not block other operators.
In one run of each case, the first peaked at 184 MiB with 1,000 replies, and the second at 389 MiB with a longest write of 1.5 s.

A second test found that stalled reads still held their connection's four: during a shard's outage, its event pages took 17 s, and longer each time.
They now stop counting there too, and once a read fails, those that have waited for `request_timeout_ms` are refused.
It also found small pages 11 to 19 times slower. Both limits now rise by one with each page of up to 128 KiB, to 16 times their value, and fall back at a larger page or a pause.
So where large pages follow small ones without a pause, up to 64 per connection and 128 per node are read at once.

**Cost.** Every four stalled page reads delay the others of their connection by 1 s. A read that waits in the node's queue for `request_timeout_ms` gets `UNAVAILABLE`.
Unread HTTP responses are still bounded only by the 256 connections.

**Tests.** `tests/python/test_operator_read_memory.py`, `PageReadQueueTest`, and `LostQuorumTest.StalledPageReadsDoNotBlockAnOperatorsConnection`.
