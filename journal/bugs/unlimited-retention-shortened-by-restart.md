# An unlimited retention lost versions

**Found by** an independent test of durability.

**Symptom.** After `exact_retention_ms` went from an hour to -1 and the nodes restarted, 49 of 51 versions were deleted at 10 minutes. Without the
restart they would have gone after the hour, although the setting promises no limit. A restore with -1 did the same.

**Cause.** Detail from before the change expired by the former retention, which only memory held.

**Fix.** Each node has a **detail cutoff**: the highest log time minus retention that any of its shards has seen. It never falls, an unlimited
retention does not raise it, and each shard's summary stores it. Detail that had not expired at the change thus stays until the cleanup floor passes it.

- New versions are then only keyframes, or the detail and the vessel's record would grow for ever. So a reader fills gaps between detail chunks from the keyframes.
- A shard applies the longer of two retentions: that of its log and that of the node. A node that was down during a change may catch up before it has stored the new topology.
- A checkpoint that spans a change between limited and unlimited stores each version as a keyframe and as detail. Replicas checkpoint at
  different entries, and the leader's keyframes replace the others' when they move to the object store. My first version missed that, and
  `TieredHistoryTest.ReadsAreUnchangedWhileTheRetentionChanges` failed on all its seeds.

The summary gains a last field. One without it takes the cutoff from the current retention, so detail that a release still had on disk is kept.

**Cost.** The detail files that exist at the change stay while the retention is unlimited (2.4 GB per replica at full size for 10 minutes), and
the records of their vessels stay cached until cleanup. A read across a gap takes another seek.

**Rejected.** Storing the former retention keeps the versions for less than the setting says. Turning the detail into keyframes would rewrite chunks
that may be in the object store.

**Tests.** `RetentionTest.UnlimitedRetentionKeepsEarlierDetailAndAddsNone`, `ModelTest.ReadsMatchTheModelWhileTheRetentionChanges`,
`SettingsTest.RaisedRetentionSurvivesTheAbsenceOfANodeAndARestart`.
