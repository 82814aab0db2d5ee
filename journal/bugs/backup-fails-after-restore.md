# A restored cluster could not be backed up

**Found by** an independent test of backups.

**Symptom.** All texts of one object were erased, and a backup was made before the purge. After its restore, `backup create` failed with `NoSuchKey`.

**Cause.** The backup's own purge left a catalog record without blocks and without an object. The next backup requested that object.

**Fix.** A backup requests no object for an empty segment, which also covers the backups that exist already.

**Test.** `BucketTest.RestoredClusterWithAnEmptiedSegmentCanBeBackedUp`.
