# A node that was no member advanced the cluster time

**Found by** an independent test of durability.

**Symptom.** `cluster add` of a node that had run while the cluster was down moved every player's time forward by that downtime.

**Cause.** Every process's clock counted from its start, and members adopt the time in any peer's frames. The same moved time for a member
that waited with an empty disk, for a removed node that still dialed, and for the nodes of a restore, which began at their uptime if that exceeded the backup's time.

**Fix.** The clock is paused until a topology lists the node; it only follows what it receives. Members ignore the time of removed nodes, which may not know of their removal.
Ignoring only peers without a topology was not enough: they keep their clock once they have one.

**Cost.** None measurable: a branch per reading of the clock and a look-up per frame.

**Test.** `NonMemberClock`.
