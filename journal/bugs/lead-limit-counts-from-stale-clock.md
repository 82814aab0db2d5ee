# A lead limit counted from a subspace that the owner had left

**Found by** a review of the documents, which admitted it. Reproduced in a test of the shard.

**How it showed.** An owner's clock stopped offline. Other players in the former subspace went on writing to the vessel, at any
distance ahead of the owner, even with a limit of zero. The owner returned to a vessel that was locked in their future.

**Cause.** A write was accepted without reading the owner's clock if it was within the limit of the subspace in which the owner was
last observed. A subspace advances, and a stopped clock does not.

**Fix.** From rules version 3 on, the shard remembers the owner's *time* at the last read, which never falls. Beyond the limit from
there it reads again. Trusting the subspace for a second after each read would save reads, but would miss a limit of zero by as much.

An erasure is the exception to "never falls". Writes up to the limit from the erased owner's last read time stay possible; they were
allowed before it.

**Cost.** With the default limit, one read per vessel and 30 days of the writers' time, where there was none. With a limit near zero,
one for each write by another player. It stays within one command if the owner is on the vessel's shard, as for all that they launched;
otherwise it is a round trip between shards. So is each two-vessel write to another player's visitor on another shard than the host, unless a write to
that vessel alone has read the clock. Not measured.

**Test.** `ControlTest.LeadLimitCountsFromAClockThatHasStopped`, which also covers version 2.
