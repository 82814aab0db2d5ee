# A coast that commit 303b1f4 had moved still needed the object store

**Found by** an independent test of upgrades.

**Symptom.** After the upgrade, with the store down, a look-up, a listing and a focus failed 12 hours after a burn that no update had ended.

**Cause.** That release moved a keyframe under thrust even if it also described the coast that followed. [The migration](earlier-release-left-data-in-store.md) copied only the blocks of hosts.

**Fix.** A stub does not show the gaps inside its run, so the migration requests every block of keyframes. The copier keeps a block if it has a host's keyframe, or one whose
successor comes more than 5 s later (`requires_local_copy`). The revision record now ends with the migration's version, so a shard that had the earlier one is scanned again.

**Not chosen.** Keeping every run of more than 5 s, which would bring ordinary burns back to the replicas.

**Cost.** Each replica reads each moved block of keyframes once, eight at a time. Such a coast needs the store until the scan has passed it.

**Test.** `ThinnedTieredHistoryTest.CoastsThatAnEarlierReleaseMovedGetLocalCopies`.
