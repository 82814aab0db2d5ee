# A leftover node of an earlier cluster captured an empty one

**Found by** an independent test of the core.

**Symptom.** After a restore at the same addresses, an old node kept dialing. A member that was restarted with an empty disk joined the old cluster, and passed that cluster's later time to the live one, where players jumped forward.

**Cause.** A node without a topology links with any cluster. It adopted every peer's time, and keeps the first topology that it is offered.

**Fix.** A node adopts no time from a peer of a cluster that is not its own, so one without a topology carries none.

**Still open.** The capture. An empty disk does not know its cluster, and both clusters have the same CA, ids and addresses. It needs the cluster id in the node's configuration, or a rule that a higher epoch wins; neither was built.

**Cost.** None.

**Tests.** `StaleProcessTest.NodeWithoutATopologyPassesNoTimeBetweenClusters`; `test_stale_cluster.py` shows the capture.
