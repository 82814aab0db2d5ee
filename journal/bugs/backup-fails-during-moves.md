# A backup failed while replicas moved

**Found by** an independent test of the operator's tools.

**Symptom.** After `add` or `drain --cancel`, 5 of 8 backups failed after 32 s with `a shard has not reached the backup's cluster time`.

**Cause.** The plan avoided departing replicas, but not those that the next move removes. If that ended before the cut, the capture never came.

**Fix.** The plan prefers replicas that stay. A node reports a replica that has moved, and the command starts over, up to five attempts in all.
A node still holds one backup at a time; the error of the earlier one now says so.

**Cost.** A damaged replica, which fails with the same status, is reported after five attempts.

**Test.** `BackupPlanTest`, `BackupSourceTest` and `test_backup_starts_over_if_a_replica_has_moved`.
