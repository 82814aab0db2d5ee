# A restarted replica waited for a member that had no replica

Found by `subspace-simulate --seed 25` at commit 1903b0d5: shard 2 had no leader 60 s after all faults had healed. No release has it,
because it needs a [suspension](../decisions/suspension.md).

## Cause

The shard was moving from node 3 to node 8.

| time in s | event |
|---|---|
| 14.74 | The voters are 1, 6 and 8. The placement still lists node 3 as departing. |
| 16.02 | Node 8 crashes. |
| 16.84 | Node 6 is elected, and reports that the group has converged. |
| 16.88 | It suspends node 8, which leaves two voters. |
| 16.98 | `ReplicaReconciler::choose_voters` counts one voter as missing, and adds node 3 as a learner. |
| 17.00 | The controller ends the move on the earlier report. Node 3 deletes its replica. |
| 17.04 | Node 6 crashes before it has removed node 3. |

The restart rule takes "I have no replica" from a member as proof that all known configurations are out of date, so nodes 6 and 8
awaited node 3, which only a leader could remove.

The controller assumes that a group which has converged stays without its departing nodes. The suspension broke that. Node 3 could
even become a voter again, and so delete its copy of an entry that only one other node had synced.

## Options

| option | outcome |
|---|---|
| Accept that answer from a learner | Unsafe. With voters R and S and learner N, R and N can commit N's promotion and move the group away, all without S. If R then returns with an old disk, N's answer is the only evidence against R and S. |
| Keep a holder until the leader reports a committed configuration without it | The first guess, but the controller already did that. The configuration changed after the report. |
| **Count a suspended voter of the placement as present** | Chosen. The restart rule is unchanged. |

`SuspensionAfterConvergenceDoesNotAddTheDepartingNodeAgain` fails without the fix, and seed 25 passes at 1903b0d5 with it.

A leader with a stale topology could add the departed node too. The [fix of that](stale-leader-adds-departed-node.md) has replaced this one.
