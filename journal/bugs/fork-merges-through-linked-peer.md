# A fork merged silently through a peer that was already linked

**Found by** a review of the [fix for old disks](old-disk-elects-itself.md), for a way to lose the fork's writes without an error. Reproduced on simulated peers.

**Symptom.** A node that had run alone on an old disk adopted the grown cluster's topology instead of stopping.

**Cause.** Histories were compared only in the hello. A gateway-only or empty node could link with the fork, then get the later topology from the
real cluster, and pass it on over that link. Adopting it erased the record of the start.

**Fix.** A topology from a peer passes the same comparison. If it fails, the link is reset, and the next hellos stop the forked node.

**Cost.** None.

**Test.** `StaleProcessTest.ForkIsDetectedIfALinkedPeerPassesOnTheLaterTopology`.
