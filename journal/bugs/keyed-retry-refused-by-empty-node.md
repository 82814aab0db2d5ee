# A node outside the cluster refused a retry that had taken effect

**Found by** an independent test of the HTTP API.

**Symptom.** `grant_goods` took effect, and its node restarted with an empty disk. For 3 s, a retry with the same `Idempotency-Key` got `UNAVAILABLE`. That is a refusal, so a back end would grant again under a new key.

**Cause.** A node without a topology answered every request with its readiness error.

**Fix.** It answers a keyed write with `OUTCOME_UNKNOWN`. A 401 says nothing about earlier attempts either, which the manual now states.

**Cost.** None.

**Test.** `test_node_outside_the_cluster_does_not_refuse_a_keyed_write`.
