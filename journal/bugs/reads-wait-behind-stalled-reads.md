# In an outage of the store, over 100 stalled reads delayed a node's other reads

**Found by** a review of [the bound on stalled reads](stalled-reads-exhaust-memory.md).

**Symptom.** With the store paused, 40 players of a node with `buffer_memory_mib` 128 each read a moved definition of 4 MiB. Another player's read of a new one timed out.

**Cause.** Beyond that bound, a stalled read keeps its share of the output budget. The data node let it wait for the store's timeouts, and the gateway retried it for 10 s.

**Fix.** A data node whose fetches have had no success for 4 s, through a peer either, fails such reads with a message that gateways do not retry. While fetches hang, it
fails them at once. Fetches still start, and the first success ends that state. The bound is unchanged.

At first only a success ended it. An independent test showed that 20 s after an outage, reads that needed over 1 s still failed. The state now also ends after 4 s without a fetch,
so in a long outage the first read after such an interval waits 4 s again.

**Rejected.** A gateway that cancels reads by their age cannot tell an outage from a slow store or a failover.

**Cost.** A read of moved data fails after 4 s of an outage, instead of 10 s. In those first 4 s, other large reads can still wait. A failed read of a chat backlog is repeated after 1 s.

**Tests.** `test_stalled_reads.py`, `StoreOutageTest.ReadsOfMovedDataFreeTheOutputBudgetBeforeTheirTimeout` and `PastOutageDoesNotFailASlowRead`.
