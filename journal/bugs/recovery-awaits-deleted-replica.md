# A restarted replica waits for a member that has no replica

Open. Reproduce at commit 1903b0d5 with `subspace-simulate --seed 25 --trace`. Later commits change the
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

Not confirmed: the likely sequence is that a move to node 3 was cancelled, node 3 deleted its replica, and
nodes 6 and 8 restarted before the leader had removed that learner. Whether the suspension of absent voters
is needed for it is unknown.

Ignoring such an answer would weaken the restart rule. A safer candidate is to keep a node among the
placement's holders until the leader reports a committed configuration without it.
