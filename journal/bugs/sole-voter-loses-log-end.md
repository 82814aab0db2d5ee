# A sole voter started without the end of its log

**Found by** an independent test of durability; the two related cases by reading.

**Symptom.** A single node whose newest segment was truncated or deleted started without a warning, and lacked up to all of 100 acknowledged launches.

**Cause.** Only a successor's header recorded where a segment ends. The newest has none, so any loss at its end looked like a torn write.

**Fix.** After each record of a sole voter is synced, and before it is acknowledged, its end goes into the file `synced-log-end`, which is synced too. A log
that ends before that position is corrupt. This covers a missing, short or zeroed segment, and a damaged last record. A marker that is missing or torn
proves nothing and is ignored, so released data opens as it is.

Checking the file's size was cheaper, but misses zeroed blocks. An unsynced marker is up to 30 s old after a power loss, which is when files get truncated.
A whole data directory from an earlier time is consistent in itself, and a single node cannot notice it.

**Cost.** A second sync per group commit, only on a node with a sole voter. Nodes of replicated groups never write the file.

## Related

| case | cause | fix |
|---|---|---|
| A sole voter started without its first segments, if it had not yet written a checkpoint. | A checkpoint at index 1 excused a log without a base. | It does so only while the log begins with segment 1. |
| The survivor of two nodes did not count as a sole voter until its next checkpoint. | The check counted the fenced voter. | It ignores fenced nodes. |
| During growth, a corrupt store was set aside although it was the only copy of some shard. | Only shard 0's replicas were counted, and arriving ones too. | Each group of the node needs two other holders that have arrived. |

Keeping quarantined files until the replicas have caught up was correct, but had no test.

**Tests.** `SoleDataNode.Refuses*`, `StartsAfterAPowerLossAtAnyDiskOperation`, `Fencing.LastOfTwoNodes*`, `QuarantineTest`.
