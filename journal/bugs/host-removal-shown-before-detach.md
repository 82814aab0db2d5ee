# A view showed a host's removal before its visitor's detach

**Found by** reading. Reproduced with six data nodes and one late feed; with three, one feed carries all shards.

**How it showed.** A visitor detached, and the host was removed. A view that had the removal but not the detach had no host for
a docked visitor.

**Cause.** A detach and the host's event that frees the port are two halves of one change on two shards, but had no pair time.

**Fix.** From rules version 3 on, that event has its own log time as its pair time. The horizon passes it only after the detach.

**Cost.** That event is shown after the slowest shard's next entry, as a dock is.

**Test.** `DetachViewTest.RemovalOfAHostIsNotShownBeforeTheDetachOfItsVisitor`.
