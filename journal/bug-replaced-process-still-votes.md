# A hung process voted beside its replacement

**Found by** an independent test of the core.

**Symptom.** Node 3 hung, and was started elsewhere with an empty disk. When the first process woke, both counted as node 3. Under a partition, 20 of 20 acknowledged launches were lost, and a node aborted.

**Cause.** Any other boot id superseded a link, an earlier one too. The woken process had not restarted, so the restart rule did not apply to it.

**Fix.** Each node remembers the boot ids that it has linked with, and refuses one for good once a later process of that node has answered on a link. That precedes the new process's restart rule, which asks every
member. A hello alone does not count: that of a dead process can arrive late, and would lock out the live one.

The tester's script now ends in an error of its own, because node 1 and the old process form no majority and refuse its login.

**Still open.** The record is in memory. A peer that restarts while both processes run may accept the earlier one again. Closing that needs a stored incarnation number for each node, which an empty disk must first obtain from its
peers; it was not built, and has no test.

**Cost.** A second process that is started under a running node's id by mistake now displaces it until it is restarted.

**Test.** `StaleProcessTest.ReplacedProcessIsRefusedUntilItRestarts`.
