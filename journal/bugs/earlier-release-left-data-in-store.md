# Two fixes did not cover what commit 303b1f4 had already moved

**Found by** the authors of those fixes, who listed both as known issues.

**Symptom.** Text that was [redacted during a purge](redaction-during-purge-stays-in-store.md) stayed in the bucket after the upgrade. A `Detach` inside a
[host's moved burn](detach-needs-object-store.md) was still refused while the store was down.

**Cause.** Both fixes changed only later writes.

**Fix.** A catalog whose revision record is from that release starts a scan, 1 MiB per checkpoint (`continue_tiering_migration`). It requests a purge of every chat segment, and a
local copy of every block that a host's stub names. `BlockCopier` fetches those, reads prefer them, and they are erased with their blocks.

**Not chosen.** Putting the keyframes back into the chunks. Replicas seal their own chunks, so that needs a new command and a second rewrite path.

**Cost.** All moved chat is rewritten once. The scan takes about 6 hours per GiB of a shard's local history, and a `Detach` needs the store until it has passed that host. A
checkpoint costs two more look-ups, and an uncached read of a burn one.

**Tests.** `ObjectStoreTest.TextThatAnEarlierReleaseFailedToPurgeLeavesTheBucket`, `ThinnedTieredHistoryTest.BurnsOfHostsThatAnEarlierReleaseMovedGetLocalCopies`.
