# A sweep deleted only one page of expired backup leases

**Found by** `ObjectStoreTest.SlowBackupKeepsWhatTheClusterDeletesMeanwhile`, which failed with some random sequences.

**Symptom.** Twenty objects too many remained after a backup.

**Cause.** Expired leases accumulate while a backup runs, and each sweep listed only their first page.

**Fix.** The sweep lists the leases again after it has deleted those of a truncated page.

**Cost.** One listing for each further page.

**Test.** `BucketTest.OneSweepDeletesAllPagesOfExpiredLeases`.
