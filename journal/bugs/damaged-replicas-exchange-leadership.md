# Two damaged replicas of one group were never repaired

**Found by** a simulation of a reviewer's lead, that `/readyz` fails on every node if all replicas of a group are damaged.

**Symptom.** The replicas of nodes 1 and 2 were marked as damaged together. Node 1 was still unready after five minutes, although node 3 had an intact copy.

**Cause.** A damaged leader transferred the leadership to the first of its most current followers, so the two chose each other. Each requests a snapshot only from the leader,
at the tick at which it would give up its own leadership.

**Fix.** A damaged leader chooses at random among the voters that keep up.

**The lead** is true, and that stays so. While all replicas of a group are damaged, all their nodes fail `/readyz`, which in a cluster of three is every data node. If one can still read a snapshot,
they repair each other. If none can, three disks have failed, which no promise covers, and readiness would tell an operator that the next disk may be replaced.

**Cost.** None.

**Test.** `FailingDisk.SeveralDamagedReplicasOfOneGroupAreRepaired`, for each pair and for all three.
