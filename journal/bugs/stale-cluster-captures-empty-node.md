# A leftover node of an earlier cluster captured an empty one

**Found by** an independent test of the core.

**Symptom.** After a restore at the same addresses, an old node kept dialing. A member that was restarted with an empty disk joined the old cluster, and passed that cluster's later time to the live one, where players jumped forward.

**Cause.** A node without a topology links with any cluster. It adopted every peer's time, and keeps the first topology that it is offered.

**Fix.** A node adopts no time from a peer of a cluster that is not its own, so one without a topology carries none.

It adopts a peer's topology only once more than half of the other replicas of one of its groups have announced that cluster (`ClusterSelector`). Replicas of a group are
on different machines, so one leftover machine never suffices. Meanwhile it dials the offered nodes, and answers `status` and `recover`. Fenced nodes and arriving replicas
do not count, or `recover` and growth would wait for ever. A process that `init` named joins at once.

At first other empty nodes did not count either. An independent test of the fix showed that one leftover node then captured two that awaited a restore.

Two leftover machines confirm their cluster, and won whenever they dialed first. So a node now adopts nothing in its first 3 s, within which every running member dials it, and nothing
while two clusters are confirmed. `/readyz` then names both, and the node joins the one that keeps running.

Another independent test paused the empty node for 6 s, and it then joined the earlier cluster in 3 of 11 pauses. The 3 s counted from the start of the process, and a cluster was
forgotten 3 s after its links closed. A partition had the same effect. Now the 3 s restart whenever no cluster was recently confirmed, and whenever the selection timer is over 1 s late.
A disconnected cluster counts for 10 s.

**Not chosen.** A cluster id in the configuration: `init` and `restore` cannot rewrite it. The higher epoch: the leftover node may dial first, and two `init`s have the same.

**Still open.** If the live cluster is down or cut off, two leftover machines capture the node, and no rule can prevent it. Its files and all messages that it gets are then the same as
if the earlier cluster were the only one and had lost one disk, in which case it must join. A new CA for the new cluster, as `cluster configure` creates in a new directory, separates them.

**Cost.** An emptied node joins 3 s after its cluster is confirmed, or 10 s after a second one has stopped. In a cluster of three data nodes, an empty one joins only while both others are up, which its restart rule needs anyway. After two lost disks, the operator copies the topology file. A node's first topology resets its links.

**Tests.** `StaleProcessTest.NodeWithoutATopology*`, `ClusterSelectionTest.*` and `test_stale_cluster.py`.
