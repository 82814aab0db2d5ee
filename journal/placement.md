# Moving replicas

## Problem

Nodes join, leave and die while players fly. Two things make this more than evening out counts.

- A gateway opens every scene on a set of nodes that covers all shards. With the ring of copysets
  that a new cluster gets, a third of the data nodes do. Arbitrary copysets need more nodes, and each
  of them repeats the scene query.
- Under the restart rule a new replica cannot vote while any member is silent, so a move in a group
  that already lacks a member stalls unless it replaces that member.

## Options

**Move one replica from the fullest node to the emptiest.** It makes the fewest moves, but each may
create a copyset, and nothing ever merges them. Rejected on that argument; not built.

**Recompute the ideal placement in every round.** Assigning groups to copysets by overlap depends on
where they are, so the goal could change under the moves, and there was no argument that it
terminates. Not built.

**Store the target (chosen).** When the set of usable nodes changes, compute what a new cluster of
them would get, give each group the nearest copyset, and keep that in the topology. Each round then
only starts and finishes single moves, at most four into one node, repairs first. A new controller
needs no state of its own.

Its cost, in replica moves for 96 shards (288 replicas), from the model in the planner's tests:

| nodes | add one | fewest possible | lose one | fewest possible | double |
|---|---|---|---|---|---|
| 3 | 72 | 72 | | | 144, the minimum |
| 6 | 82 | 41 | 87 | 48 | 144 |
| 12 | 75 | 22 | 84 | 24 | 144 |
| 24 | 71 | 11 | 75 | 12 | |
| 47 | 67 | 6 | 12 | 6 | |

So one node more or less can move a quarter of the data, up to eleven times the minimum. That is paid
once and throttled, whereas scattered copysets would cost CPU for ever. A planner that edits the ring
locally would be the next step.

## Measurements

One run of real processes on an 8-core machine with a load average of 12 to 17, with 300,000 vessels
(18.5 MiB per node) and no players:

| step | time |
|---|---|
| `cluster init` until ready | 0.3 s |
| SIGKILL of all three nodes, restart until ready | 1.1 s |
| 3 to 6 nodes | 19.9 s |
| one of 6 killed until three replicas again, with a rebuild delay of 5 s | 15.1 s |

At this size the rounds set the pace, not the bytes: about 1.6 s per wave of four moves into a node.

## Wrong guesses

- *A node should join the plan once it is reachable.* Right after `add`, the cluster then called
  itself balanced with the new nodes empty. `add` now plans for all its nodes at once.
- *One node can spread the founding topology.* It does, but 0.6 s later, past the election timeout, and
  leaders came out 42, 30 and 25. `init` now tells every node, which gave 33, 32 and 32.
- *Transfers need no pacing in a node's first seconds.* That was meant to even out a new cluster, but in
  about 3% of simulated rolling restarts it gave a restarted node its leaderships back at once. The
  failure was first taken for a leadership kept at shutdown, and three changes to the shutdown did
  nothing before a trace showed the cause. Only a founder now skips the pacing, and only for a group
  that its preferred leader has never led.
