# `/readyz` excused an arriving replica that was already a voter

**Found by** a review of [an earlier fix](readyz-ignores-moving-groups.md), and shown in the simulator.

**Symptom.** A node restarted just after its arriving replica had become a voter, while another voter was down. It was ready, although the restart rule kept that replica from voting. The same
happened with an empty disk.

**Cause.** Readiness excused a replica for as long as the placement listed it as arriving, which is until the move has finished.

**Fix.** The excuse does not apply once the replica serves, or while it recovers from a restart and the group's best log lists it as a voter. The answers to the restart rule show that
even to a node with an empty disk. A new voter that only loads its first snapshot stays excused: it votes, and all recipients of a rebuild could otherwise be unready together.

**Cost.** A load balancer sends the node no players until that replica votes again.

**Tests.** `FailingDisk.RestartedArrivingVoterIsUnreadyUntilItVotesAgain` and `EmptiedArrivingVoterIsUnreadyUntilItVotesAgain`.
