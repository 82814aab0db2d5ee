# Restarting while another node is absent

## Problem

Under the [restart rule](restart-rule.md), a restarted replica awaited every member. One restart during another node's absence
stopped the group until that node returned or an operator fenced it.

## What cannot be done

Call the restarted replica R, the survivor S and the absent one A. The only quorum without S is R and A, so S's answer suffices
exactly if those two cannot have acted alone. That needs a promise, and a promise takes their quorum away.

**After a power cut of all three, one that stays down must be awaited.** Suppose that any two could go on from the disks (A0, R0, S0).
A and R do, and commit. R then gets R0 back, and starts with S, while A is down. R and S see just what they would have seen after
the first cut, so they go on too, and the history forks. Only evidence from outside the disk could tell the cases apart.

## Options

| option | outcome |
|---|---|
| The peers record a token of a clean stop | Not built. R could restart with A's copy of the token while S keeps a stale one, so every holder must be asked. It then helps only if A was absent at the stop, and never after a crash. |
| A marker outside the data directory, such as in `/run` | Not built. It survives no power cut, and needs a second location in every deployment. |
| S as leader vouches for R by a lease | Not built. Safety would depend on clocks. |
| A flag on the voter, lifted by one entry | Unsafe (`REINSTATE_IN_ONE_STEP`): A may alone hold that entry, and win with a vote that R has forgotten. |
| **Demote A to a marked learner; end the mark in one entry, and promote in the next** | Chosen. It equals removing A and adding it again, so quorums, `recover` and moves needed no change. |

The restart rule skips a learner that the committed configuration and every later one mark. The promotion does not wait for A to catch
up, which keeps the time with two voters to two steps of the reconciler, 100 ms apart.

**The price.** While A is suspended, it cannot replace R or S. If its process has exited, that costs nothing, since its own restart
would await both. If it was only cut off, and returns just as a second node fails, the group now waits where it used to go on. So a
link that was closed between two heartbeats suspends after 0.5 s, and a silent one after 10 s. A clean stop of R or S suspends at once,
and waits for that for up to 1 s.

## Model

`tests/models/suspension.pml` has three nodes, two terms, a restart with any prefix of the log, and a restart that loses a leader's
unsynced entries. It also covers [commits without the leader's disk](slow-nodes.md).

| bounds | states | time | result |
|---|---|---|---|
| A suspension or the second restart, but not both (the default) | 3.4 million | 16 s | no violation |
| Both (`COMBINE_FAULTS`), with hash compaction | 33.8 million | 77 s | no violation |

Each of five broken variants fails. The first version of the model also failed, on [a bug of the release](../bugs/learner-commits-before-promotion.md).
3,000 random schedules of `raft_test` with suspensions, and 34,000 lost disks, had no violation.

200 fresh simulator seeds passed after the fix of [a deadlock with replica moves](../bugs/recovery-awaits-deleted-replica.md).

## Wrong guesses

That a configuration entry has no side effect. A restart kept retained entries only back to the checkpoint's configuration, so the
suspended node needed a snapshot of every shard afterwards. `RestartOfAllNodesNeedsNoSnapshot` caught it.
A follower also answered no heartbeat while it stored that a configuration was committed. With syncs of 0.4 s, each suspension then
deposed the leader. Only a new term or vote holds back responses now.
