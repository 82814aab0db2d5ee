# Text that was redacted during a purge stayed in the object store

**Found by** an independent reading of the checkpoint code; I reproduced it on a simulated cluster.

**Symptom.** Readers saw the redaction, but the text stayed in its segment, and in later backups.

**Cause.** If one checkpoint held both a redaction and the commit of that segment's previous purge, chat put a new purge request and history then
erased the old one, under the same key.

**Fix.** History is encoded first, as `SegmentCatalog` requires. Text that a release left behind is [purged after the upgrade](earlier-release-left-data-in-store.md).

**Cost.** None.

**Tried in vain.** Redacting during the first rewrite shows nothing: a request is often met only by a second rewrite, which is the one to race.

**Test.** `ObjectStoreTest.TextThatIsRedactedDuringAPurgeLeavesTheBucket`.
