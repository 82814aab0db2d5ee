# One hung disk defeated backups and commands

**Found by** an independent test of operations.

**Symptom.** While writes hung on one node of four, it was `ready`, every backup failed, `settings show` printed an old value, and `drain` timed out.

**Cause.** The node stored no topology and applied no entry, but kept its links and reported its replicas as serving. Commands and backups therefore chose it.

**Fix.** `DiskWatchdog` queues an empty job behind the node's writes every second. While that queue has finished no job for 5 s, the node closes its peer links and fails `/readyz`. It is
then a node that is cut off, which commands, views, rebuilds and `recover` already handle. It rejoins when the disk responds.

**Tried in vain.** Publishing the topology before it is stored, and reporting the replicas as not serving. Each consumer then needed a rule of its own: the planner
moved nothing from an unsettled group, and a new member waited for the hung node to store its incarnation. An exit would wait for the hung thread.

**Cost.** A write that takes over 5 s costs the node its players and feeds. For those 5 s it may still use the previous settings.

**Tests.** `FailingDisk.HungNode*`.
