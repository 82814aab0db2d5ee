# `/readyz` passed with a damaged replica

**Found by** a review of the code, and shown in the simulator.

**Symptom.** A node was ready while one of its replicas awaited a snapshot after a failed checksum. An operator who then replaced another disk would have left that group one intact copy.

**Cause.** A replica keeps serving after a read has found damage. `status` checked `is_damaged`, but `Node::check_replicas` did not.

**Fix.** The node is unready until the snapshot is installed. A group's only voter is exempt: nothing can repair it, and its node must keep serving the other shards.

**Cost.** A load balancer sends the node no players during the repair.

**Tests.** `FailingDisk.NodeIsUnreadyUntilItsDamagedReplicaIsRepaired`, and `SoleDataNodeStaysReadyWithADamagedReplica` for the exemption.
