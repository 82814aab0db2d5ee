# A restarted replica waits for a member that has no replica

Likely fixed. Reproduce at commit 1903b0d5 with `subspace-simulate --seed 25 --trace`. Later commits change the
random streams, so the seed passes there without a fix.

Shard 2 has no leader 60 s after all faults have healed, while node 1 is being drained:

| node | state of group 2 |
|---|---|
| 1 | candidate, last index 674, 2 voters and 2 learners |
| 6 | recovering, last index 674, the same configuration, awaits node 3 |
| 8 | recovering, last index 657, 3 voters, awaits node 3 |
| 3 | running and current in all other groups, but has no replica of group 2 |

`RaftRecovery::get_awaited_nodes` keeps waiting for a node that answers `has_replica = false` while the
committed and the latest configuration both list it, because that normally proves them out of date. Only a
leader can remove the node from the configuration, and an election needs a recovering replica's vote.

**Likely cause, found by reading.** The reconciler recalls a departing node while a group has fewer voters than its placement. A
[suspension](../decisions/suspension.md) lowers that count, also after the move has been reported as converged. The leader then added node 3
as a learner while the topology that deletes its replica was on its way. That fits the two voters and two learners.

**Fix.** A suspended voter counts as a voter there. The fix has not been run on that seed, and has no test of its own.
