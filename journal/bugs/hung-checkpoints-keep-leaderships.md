# A disk on which only checkpoints hung kept its leaderships

**Found by** a review of the [watchdog](hung-reads-keep-leaderships.md).

**Symptom.** The node stayed ready and led its shards. Without checkpoints its log budget fills, and then it proposes no more writes.

**Cause.** The watchdog ignored the store's queue, because one of its jobs may exceed 5 s on a healthy disk.

**Fix.** It watches that queue with a timeout of 60 s. A hung compaction is found once it stalls the store's writes.

**Cost.** One checkpoint or flush of over 60 s cuts its node off until it ends. Until the timeout, a full budget still stops writes.

**Test.** `FailingDisk.NodeWhoseCheckpointsHangLeadsNothing`.
