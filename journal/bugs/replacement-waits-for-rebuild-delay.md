# A dead node's replacement got no replicas

**Found by** an independent test of the operator's tools.

**Symptom.** `cluster add` made no progress until the dead node was drained, or had been absent for `rebuild_delay_s`.

**Cause.** The new plan still had the dead node, and a group with a missing replica makes no move but its repair.

**Fix.** An addition takes unreachable nodes out of the plan, as far as enough nodes remain. They rejoin it when they are reachable.

**Cost.** Adding nodes while another restarts may move some replicas twice.

**Test.** `test_replacement_of_a_dead_node_receives_its_replicas_at_once`.
