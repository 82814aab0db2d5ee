# One lost machine stopped a group during a replica move

**Found by** a review of the documents, which admitted the first case; the second by reading the moves. Neither was reproduced: the causes come from reading, and the tests were not seen to fail without the fix.

**Symptom.** A group had no leader after the loss of one machine, although its placement survives that.

**Causes.**

1. A departing voter that was silent for one election timeout, for example in a restart, left the group early, because its replacement cannot pass the restart rule while a member is silent. The group
   then had two voters until the replacement had caught up, even if the departing node was back at once.
2. Between the promotion of the replacement and the demotion of the departing voter there were four voters. On three machines every move stays within one machine, so that machine had half of the votes. `cluster recover`
   could not help this group.

**Fix.**

1. While a group has fewer voters than its placement, a reachable departing node is added again, and votes until its replacement does.
2. A promotion that replaces a voter enters a joint configuration, whose quorum is a majority of both the old and the new voters. The two staying voters are one. It is left only by demoting one of the swapped
   voters, or for the plain configuration of all four.

Demoting before promoting needs no new format, but depends on both other machines for that moment.

A group now has two voters only while its third is down, and for the moments in which that one catches up; a second loss would stop it in any case. The restart rule is unchanged, so a restart while another member is down still waits.

**Cost.** Version 2 of the configuration's encoding, written only while it is joint. The Spin model has plain configurations only; the random Raft schedules cover joint ones.

**Tests.** `InterruptedMove`, `RaftConfiguration`, `RaftSimulation`.
