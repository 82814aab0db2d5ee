# A node with the url of a live copy of the bucket moved data there

**Found by** an independent test of the operator's tools, after [two earlier fixes](stale-bucket-url-loses-history.md).

**Symptom.** The bucket was copied while the cluster ran, and one node restarted with the copy's `url`. It uploaded there, and all replicas dropped
their data. Retiring the copy lost 7 of 12 definitions and 9 of 12 messages.

**Cause.** The uploader judged by what its own bucket held. A copy or a mirror can hold any of that, including the other nodes' current registrations.

**Fix.** The other nodes judge. Before a segment is proposed, each data node looks for that very object in its own bucket. A majority must find it, and
none may answer that it is absent. This also covers rewrites, and a host name that comes to lead to a copy while the node runs.

A node that gives no answer counts only if one of its processes and the uploading process have each found the other's registration. A process's `url` never
changes, so nodes that restart with a copy's cannot go on by themselves once the last node with the original stops.

A restore's probe had the same gap with a mirror, and now runs in both directions.

**Rejected.** Registrations that name the boot ids of all nodes need no messages, but miss a change behind an unchanged `url`.

**Not covered.** If all nodes get the url of a stale copy, that is a change of buckets, and the copy lacks what was uploaded after it was made.

**Cost.** One listing of one name for each segment and other data node.

**Tests.** In `BucketTest`: `NothingMovesToACopyThatWasMadeWhileTheNodesRan`, `NothingMovesToACopyWhenTheLastNodeWithTheOriginalStops`, `NothingMovesToARunningMirror` and
`NothingCommitsAfterTheUrlOfARunningNodeLeadsToACopy`. Also `test_restore_requires_all_nodes_to_have_one_bucket`.
