# One state machine for a node's identity and readiness

**Problem.** Whether a node was a member, might link, or might take players was recomputed from six classes, in `Node`, the mesh, the control service
and an HTTP route. Each known bug had added a class, and each caller combined them in its own order.

**Choice.** `NodeLifecycle` has eight phases, does no I/O, and gives four permissions that imply each other. The topology store, the process registry,
the disk watchdog and the shutdown only report events to it, and the mesh only obeys it. `ForkGuard` is gone with [growth in place](one-node-growth.md), and
the selector lost its timers to the [cluster name](cluster-name.md).

**Not in it.** A hung disk is a field beside the phase, because the node returns to the phase that it had. Whether replicas have caught up and shards are
reachable changes with every log entry, so `replica_readiness` measures it on request. `FoundingMarker` stays: it is a fact on disk that only `cluster init` reads.

**Tried on paper: both as phases.** Founding overlaps `kServing` and `kDraining`, and ends by a fact of the router, so it would be a second field with its own event, and the file's I/O would still need
a class. Readiness would need an event for each replica's lag. Neither removes a condition from `Node::check_readiness()`, so both stay outside.
