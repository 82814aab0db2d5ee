# A node with the old bucket's url moved history there

**Found by** an independent test of the object store.

**Symptom.** After the documented change of buckets, one node kept the old `url`. All nodes reported `can_upload 1`. That node uploaded to the old
bucket and the replicas dropped their copies, so retiring the old bucket lost 7 of 12 definitions.

**Cause.** A registration was an object with only the node's id, and the copy of the bucket had them all.

**Fix.** A registration is named after the node's id and boot id, and a node uploads only while its bucket has the registration of each data node's newest
process that it has linked with. A copy cannot hold those. Comparing the nodes' urls was rejected, because one bucket can have several, and one url several buckets.

An independent test of this fix found that purges and audits still rewrote segments into the old bucket, which lost 9 of 12 messages. Every upload now
waits for the registrations.

**Cost.** While a data node cannot reach the bucket, redacted text is not purged from it. Uploads pause for up to about 20 s after a data node restarts. A node that restarts while another is down uploads again once that one has returned,
or its replicas have been rebuilt.

**If all nodes get an outdated copy,** nothing detects that at the start. Object names hold a revision and a checksum, so no answer is wrong and no needed object is deleted:
reads of the missing objects fail, as does a backup, until they are copied too. `ObjectStoreTest.OutdatedCopyOfTheBucketFailsReadsAndBackupsUntilItIsCompleted` shows it.

**Tests.** `BucketTest.NothingMovesWhileANodeUsesACopyOfTheBucket` and `NoSegmentIsRewrittenWhileANodeUsesACopyOfTheBucket`.
