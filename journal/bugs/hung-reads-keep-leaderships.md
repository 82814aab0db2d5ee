# A disk that hung only on reads kept its leaderships

**Found by** an independent test of operations.

**Symptom.** While reads hung on one node, it stayed ready and led its shards, whose chat and events could not be read on any node.

**Cause.** Only the log's delay counted as a slow disk.

**Fix.** The [watchdog](hung-disk-defeats-commands.md) also covers the read queue. It counts finished jobs, so a backlog under overload is no hang.

**Cost.** One read that takes over 5 s cuts its node off until it returns. Checkpoints have a [longer timeout](hung-checkpoints-keep-leaderships.md).

**Tests.** `FailingDisk.NodeWhoseReadsHangLeadsNothing` and `BacklogOfReadsIsNoHang`.
