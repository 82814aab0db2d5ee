# A running node without access to the store delayed purges (two cases are open)

**Found by** a review of the code, and reproduced with three nodes and MinIO.

**Symptom.** One node reloaded a wrong key, and all chat was redacted. With both intervals at 1 s, objects were still in the bucket after 60 s. With the right key, all left.

**Cause.** Only a shard's leader rewrites and sweeps its objects, and leadership ignored access to the store. If that node restarted, the rewrites of other shards
waited too, because [an unconfirmed node may have another bucket](live-bucket-copy-loses-data.md).

**Fix.** After a failed request, a node puts, reads, lists and deletes a probe object every 5 s, and announces the result. While one fails, all others probe too, so an outage
of the store is not taken for one node's. After 12 failures in a row, at each of which most nodes had access, the node announces that it has lost access. It transfers the leaderships of
its shards, no balancer returns them, and uploaders count it like [a node that is down](stopped-node-blocks-purges.md). Four successful probes in a row end that.

It only transfers and never resigns, so no shard awaits an election timeout. The check of the buckets permits nothing that stopping the node would not, and a node that holds replicas and can still list
objects still prevents the commit of one that its bucket lacks.

**Open.**

- A node that starts while another is down or without access rewrites nothing until that one has access or no replicas. It sees the same as if it and all other running nodes had been given
  the url of a copy, where a rewrite would lose the object's other messages. `NothingMovesToACopyWhenTheLastNodeWithTheOriginalLosesAccess` and the expected failure below differ only in that.
  The same holds for a new node that has never had access, and while half of the data nodes lack it.
- By the code, a node that runs without an `object_store` table keeps its leaderships and blocks rewrites. That is the normal state while a store is added one node at a time, and was left alone.

Purge requests are durable, so the text leaves once the access is repaired.

**Cost.** The node's shards change their leader twice, at one per second, and their other replicas have more load meanwhile. Up to four requests per node every 5 s while requests fail,
and none otherwise. `RouteAnnouncement` has one more field.

**Tests.** `test_redacted_chat_leaves_the_store[1]` and `BucketTest.NodeThatRunsWithAWrongKeyBlocksNoPurge` fail without the fix. `StoreThatFailsForAllNodesMovesNoLeadership` and
`NothingCommitsWhileANodeHasAReadOnlyCopy` guard its limits. `NodeWithAWrongKeyBlocksNoPurgeAfterTheOthersRestart` is expected to fail.

**Later.** The first open case is closed. A restarted node sees the same messages as one that was given a copy's url, but not the same
configuration. It now stores, in the file `bucket`, the url under which it once confirmed all data nodes, and awaits no absent node while its url
is that one. The expected failure passes, and the tests in which nodes get a copy's url are unchanged.
