# One corrupt block made a node exit several times

**Found by** an independent test of durability.

**Symptom.** After one changed byte in a table file, a node installed a snapshot and exited, at up to five starts in a row.

**Cause.** A snapshot covers the old records with a range tombstone, but the block stays in its file, and a cursor reads it on the way to the next shard's keys. The failed load was fatal,
and only a failed compaction marked the store as corrupt. A block that only later reads meet caused snapshots without end in the same way.

**Fix.** If a load fails after a snapshot, or a replica is damaged for the third time in one process, and the store has really read a corrupt block, it writes `CORRUPT`. The node exits once,
and the next start sets the store aside and copies all replicas. A malformed record, which peers may share, does not discard the store.

Compacting the range cannot remove the block, because the compaction reads it too.

**Cost.** Such a block costs one exit and a copy of all the node's replicas, as it already did once a compaction reached it.

**Tests.** `DataDirectoryTest.CorruptBlockOfSeveralShardsCostsAtMostOneExit`, `CorruptStoreTest.IsInvalidatedOnlyAfterAFailedRead`.
