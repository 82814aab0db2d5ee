# `/readyz` ignored the lag of the metadata group's replica

**Found by** a review of the code, and shown in the simulator.

**Symptom.** A node resumed after 29 s, and was ready once its shard had caught up, while its replica of the metadata group still awaited a snapshot. A restart of the next
node would have left that group one current replica.

**Cause.** [The check of the lag](readyz-passes-with-empty-replica.md) uses the log time that a shard's leader reports to gateways. The metadata group reports none.

**Fix.** Its leader commits an entry every second, so the replica is compared with the cluster time, if a leader is known and announces no lag. Without one, the node stays ready, as it does for a shard.
A node that has just resumed knows of neither lag until it has heard from the leader.

**Cost.** None while that replica keeps up.

**Test.** `FailingDisk.ResumedNodeIsUnreadyWhileItsMetadataReplicaAwaitsASnapshot`.
