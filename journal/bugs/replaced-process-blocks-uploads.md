# A replaced process stopped uploads

**Found by** an independent test of the [fix for replaced processes](replaced-process-still-votes.md).

**Symptom.** While the earlier process of a node still ran, nothing moved to the object store.

**Cause.** Peers refused it, but it still used the bucket, where each process deletes the other registrations of its node id.

**Fix.** A process that accepts no peer links neither deletes nor writes registrations. One that has no link to another data node cannot learn that it was replaced, so it
deletes none of its node id.

**Cost.** None.

**Tests.** `ReplacedNode.KeepsTheRegistrationOfItsSuccessor` and `KeepsTheRegistrationOfItsSuccessorWhileItReachesNoPeer`.
