# After a crash inside `init`, the cluster neither started nor said why

**Found by** reading, and shown by an independent test of operations.

**Symptom.** All nodes were killed just after the first had stored its topology. No group ever elected a leader, `init` was refused, and `status` named no cause.

**Cause.** Only the processes that `init` saw may found a group. Their successors ask each other, and none has a log.

**Verdict.** No promise is broken: `init` and `restore` return only once all nodes are ready, and a crash from then on is safe. The nodes must not found the groups by themselves. They are in the
same state after all disks of a group were lost, or after an interrupted restore whose records a restart has erased, and would present an empty universe as the real one.

**Change.** `status` and `/v1/cluster/ready` name the cause and the remedy, which is to repeat the command on empty directories.

**Tests.** `Founding.*`.
