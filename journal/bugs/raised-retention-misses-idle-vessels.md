# A raised retention missed idle vessels

**Found by** an independent test of durability.

**Symptom.** After `exact_retention_ms` rose from 30 s to an hour, a vessel that was not written again lost its updates at 30 s. A restarted node listed them again.

**Cause.** Readers find detail through the record cache, whose entries held an expiry time from the retention of their checkpoint. A replica that
was loaded from a snapshot likewise used the retention with which its process had started.

**Fix.** An entry holds the write time of its newest detail, and each checkpoint compares that with the
[detail cutoff](unlimited-retention-shortened-by-restart.md). Loading a replica uses the stored cutoff, and no retention. The cutoff never falls,
so expired versions no longer return after a raise or a restart either.

**Cost.** 8 bytes per cached record.

**Tests.** `RetentionTest.RaisedRetentionAppliesToAnIdleVessel`, `RetentionTest.ExpiredVersionsDoNotReturnAfterARaiseOrARestart`.
