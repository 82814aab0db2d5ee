# A leader with a stale topology added a departed node

Found by reading, after [a deadlock of the same kind](recovery-awaits-deleted-replica.md). The release has it too.

A leader changes members by its own copy of the topology. One that had missed a whole move added the departed node as a learner. If that node
had deleted its replica, a restart then awaited it for ever. If it was as stale, it could become a voter in place of its successor, and delete
its copy of acknowledged entries when the topology arrived.

`LeaderWithStaleTopologyDoesNotAddTheDepartedNode` withholds topologies from one node, moves one of its groups, and makes it the leader.

| option | outcome |
|---|---|
| The topology's version in each configuration | Too little: a move that is reversed before its first step writes no configuration, and the leader that saw only the first half would carry it out. An entry for each version would be too much, since most versions concern other groups. |
| **A version per placement, which the group commits once it has reached those voters** | Chosen. Only then does the leader report convergence, and only convergence lets a node delete its replica. So every holder of every placement from that version on still has one. |

The same version tells `choose_voters` that the move is over, so the special case for a suspended voter is gone. A move costs one more entry and 100 ms.
A move that began under the previous release has version 0, and is not protected.
