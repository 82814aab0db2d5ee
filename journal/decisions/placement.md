# Moving replicas

## Problem

Nodes join, leave and die while players fly. Two things make this more than evening out counts.

- A gateway opens every scene on a set of nodes that covers all shards. With the cells that a new
  cluster gets, a third of the data nodes do. Arbitrary copysets need more nodes, and each
  of them repeats the scene query.
- Under the restart rule a new replica cannot vote while any member is silent, so a move in a group
  that already lacks a member stalls unless it replaces that member.

## Options

**Move one replica from the fullest node to the emptiest.** It makes the fewest moves, but each may
create a copyset, and nothing ever merges them. Rejected on that argument; not built.

**Recompute the ideal placement in every round.** Assigning groups to copysets by overlap depends on
where they are, so the goal could change under the moves, and there was no argument that it
terminates. Not built.

**Store the target (chosen).** When the set of usable nodes changes, compute an even placement on
them, give each group the nearest copyset, and keep that in the topology. Each round then
only starts and finishes single moves, at most eight into one node, repairs first. A new controller
needs no state of its own.

## Ring or cells

The first placement cut the cyclic node list into runs of three. Unless three divides the node count,
that gives n overlapping copysets and four replication peers per node, and one node more or less
shifts every run.

The nodes now form **cells**: disjoint triples, of which one takes in the one or two nodes left over.
Shards go to cells in proportion to their size. A new plan picks the triples that already share the
most groups, so a change stays within one or two cells, apart from the whole shards that even out
the rest. For 16 nodes:

| | replication peers per node | replication links | feeds per gateway | shards per node |
|---|---|---|---|---|
| ring | 4 | 32 | 6 or 7 | 18 |
| cells | 2; 3 in one cell | 18 | 6 | 18 |

Replica moves for 96 shards (288 replicas), from the model in the planner's tests:

| nodes | add one: ring | cells | fewest possible | lose one: ring | cells | fewest possible |
|---|---|---|---|---|---|---|
| 3 | 72 | 72 | 72 | | | |
| 6 | 82 | 55 | 41 | 87 | 87 | 48 |
| 12 | 75 | 34 | 22 | 84 | 50 | 24 |
| 24 | 71 | 20 | 11 | 75 | 26 | 12 |
| 47 | 67 | 14 | 6 | 12 | 16 | 6 |

Doubling moves 144, the minimum, with both. Cells stay above the minimum because a shard that changes
cell moves all three replicas. Two leftover nodes join one cell and not two: two nodes cover a cell of
five, as they do one of four, and that saves every gateway a feed. With exactly four machines a cell of
five cannot be even, so there the ring needed one feed less.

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
Replacing one of three nodes therefore took 47 s with only 16 MB to copy. Waves now have eight moves,
and leaders take a membership step every 100 ms instead of 200. The senders' byte rate is still the
throttle that protects players. After that, a machine of five nodes with 3.6 GB was replaced in 19 s;
the two changes were not timed separately.

## Balancing by load

Players hash to shards and follow their shard's leader, so equal counts are usually equal load. A hot
station or a skewed set of player ids breaks that.

| signal | outcome |
|---|---|
| Measured loop utilization | Not built. A loop that batches fills its slack, so utilization hardly differs between nodes near saturation; and a move itself raises it, through handshakes and landings, which invites the next move. |
| Players and commands per shard, times unit costs | Chosen. It does not depend on the placement, so the sum of squared node loads falls with every move and no placement recurs. It cannot see a slow machine. |

In the planner's model, with lognormal shard loads (sigma 1) on 3 to 24 nodes and 30 seeds, the
busiest node went from 1.2 to 3.1 times the mean to at most 1.25 in 21 seeds, and to 1.3 to 2.7 in the
others. That took at most 14 moves, of which at most 5 copied data. A shard is never split, so one
that is hotter than a node's share sets the floor.

The first version moved shards under an even load on 31, 40 and 47 nodes. We blamed uneven leader
counts and made them differ by at most one, which changed nothing. With three or four shards per node,
rounding alone puts a node 25% above the mean, and the planner copied a follower replica off it to
gain 1%. A move must now relieve the node of at least an average replica's load.

Gateway-only nodes attract no players by leadership, and the controller does not poll them. Each node
instead compares itself with one random node of the other kind, and suggests it to part of its excess.

## Fencing after `cluster recover`

The excluded node may hold later terms than the survivors, if their disks were old. In a test of that
case, its return made a survivor abort on a request to truncate committed entries.

| option | outcome |
|---|---|
| Remove it through the metadata group | That group may itself be stopped, and the node could return before the removal commits. |
| Let it return if its disk is empty | Needs a disk identity in the hello. Not built: a new node id does the same. |
| A grow-only set of ids in the topology file, merged by union between peers | Chosen. It needs no quorum. A node overrides the restart rule only once the set is on its disk, and announces it on every new link. |

The fenced node is not told why its links close; the other nodes log it.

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
