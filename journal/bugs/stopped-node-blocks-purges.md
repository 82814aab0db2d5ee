# A stopped node blocked all uploads and purges

**Found by** an independent test of the operator's tools.

**Symptom.** A node restarted with a wrong key, or during an outage of the store, and was then stopped. Although its replicas were rebuilt, nothing moved any
more, and redacted text stayed in the bucket.

**Cause.** The uploader awaited the registration of the last process that it had been linked with, even after that process had ended.

**Fix.** Only a linked process must be registered. A node that is down is ignored if it has no replicas. If it has some, as it always does in a cluster of
three, any of its processes that has shared the uploader's bucket counts.

**What remains.** A node that restarts while another is down still waits until that one returns or has no replicas. It cannot tell an outage from
[having been given a copy's url](live-bucket-copy-loses-data.md), together with all other running nodes.

**Cost.** None.

**Tests.** `BucketTest.NodeThatStopsWithAWrongKeyBlocksNoPurge` and `StoppedNodeThatNeverReachedTheStoreIsIgnoredAfterTheRebuild`.
