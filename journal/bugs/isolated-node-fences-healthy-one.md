# An isolated node could fence a healthy one

**Found by** reading, in an independent test of operations; reproduced in simulation.

**Symptom.** Node 1 was cut off and received `cluster recover 3`. It accepted, and after the partition its fence spread and excluded node 3 for good, although nodes 2 and 3 had been serving.

**Cause.** Only the receiving node's own links were checked.

**Fix.** Before any fence is stored, every other unfenced holder of a group of the named nodes must confirm that it has no link to them.

**Cost.** `recover` is refused while one of those nodes is down too. That group has no majority anyway. In a cluster of two data nodes there is no third to ask.

**Test.** `Fencing.IsolatedNodeFencesNobody`.
