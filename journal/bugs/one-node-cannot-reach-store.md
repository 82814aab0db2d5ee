# One node's loss of the object store failed reads for the whole cluster

**Found by** the review of the object store's design, which listed it as open. Reproduced on a simulated cluster.

**Symptom.** While one data node could not reach the store, look-ups inside a moved burn, moved definitions and moved chat failed for the shards that it served, although two other replicas could have answered.

**Cause.** Gateways choose a replica by its log and its load, and retried the same one. It had only its own path to the store.

**Fix.** If a node's read of a block fails, fails its checksum, or takes over 1 s, it asks a random data node on another machine to read that range. It verifies the result as usual, and
asks peers first for the next 10 s.

**Not chosen.** Moving feeds and leaderships away. That needs a rule for each kind of reader, reloads every scene, and has nowhere to go when the store is down for all.

**Cost.** While the store is down or slow for all nodes, it gets up to twice the reads. A backup still needs each node's own access.

**Test.** `ObjectStoreTest.NodeThatCannotReachTheStoreReadsThroughAPeer`.
