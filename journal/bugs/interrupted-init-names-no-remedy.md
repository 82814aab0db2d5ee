# After a crash inside `init`, the cluster needed emptied disks

**Found by** reading, and shown by an independent test of operations.

**Symptom.** All nodes were killed just after the first had stored its topology. No group ever elected a leader, `init` was refused, and `status` named no cause.

**Cause.** Only the processes that `init` saw may found a group. Their successors ask each other, and none has a log. They must not found the group by themselves:
they are in the same state after all disks of a group were lost, and would present an empty shard as the real one.

**Fix.** Before its first topology, a node that `init` calls writes the file `founding`, and removes it once it has seen a leader of every group. If any node
still has the file, a repeated `init` or `cluster up` gives its topology to all nodes. Each replica without a log then gets the state of a founder that crashed at once. That equals an
old disk, and the restart rule applies, so groups that were founded keep their writes.

**Limits.** All nodes must answer, and the topology must still have version 1. An interrupted restore needs empty directories, because a restart erases its records. So does an `init` of an earlier release.

**Cost.** Three more syncs per node, once.

**Tests.** `test_repeated_init_finishes_an_interrupted_one`, `test_init_does_not_hide_lost_disks` and `Founding.*`.
