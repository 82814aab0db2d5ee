# The time model

## Problem

Players live at different universe times in one world. Somebody in the past must neither see nor undo
the future, and somebody who jumps forward must find everything there. The sizes that decide the
design are 20,000 subspaces, 2 million vessels, and 500 warps ending each second, nearly every one of
which makes a new subspace.

The figures below are arithmetic from those sizes, not measurements: the first three options fail by
orders of magnitude or break a promise outright, so none was built.

## Options

**A copy of the world per subspace.** This is the obvious reading of "subspace". At 200 bytes a vessel
a copy is 400 MB, and 20,000 are 8 TB. Copy-on-write removes the memory, but not the writes: a write in
one subspace belongs to every later one too, so 110,000 updates a second would each be applied to an
average of 10,000 copies. A sync would have to merge two worlds.

**Time Warp.** Optimistic simulation lets each process run ahead, and rolls it back when a message
from its past arrives. Here the process is a person: what they saw and did cannot be rolled back, and
an acknowledged dock must stay. Two of its ideas carry over. A straggler is detected by comparing its
stamp with the object's newest one; we refuse it (`PARADOX`) instead of rolling back. And its global
virtual time, the minimum over all clocks, bounds what can be deleted; that is our cleanup floor.

**MVCC snapshots.** Versions are the right storage, but a database snapshot is cut by commit order,
and ours must be cut by universe time, which is unrelated to it: a write committed now may be stamped
ten years before a reader. Multiversion timestamp ordering does cut by the client's timestamp, and
keeps reads repeatable by refusing any write below a vessel's newest *read*. One player far ahead who
opens the map would then freeze every vessel for everybody. Garbage collection differs too: a database
can drop versions between two live snapshots, but a player in the past may stop at any later time.

**One history, and a subspace is a number.** Chosen. Each vessel has one list of versions in stamp
order. A reader takes the newest version at or before their time. Only writes conflict with writes;
a reader in the future gets a correction. A subspace is the offset between universe time and cluster
time, so making one costs one integer in the player's record.

## What a player's time is

A gateway could evaluate the clock at its own idea of now. Then a gateway cut off during a 100,000x
warp would go on stating times, the player would stop the warp on the other side of the partition, and
their next frame would be days earlier. Leases would fix that only under a bound on clock drift.

So the player's time is the clock at the newest *committed* entry of their shard. The price is an empty
entry every 20 ms on an idle shard, and a stated time up to 20 ms old.

Cluster time has to be causal across shards for a second reason. Two players of one subspace are on
different shards, whose logs are a few milliseconds apart. If the vessel's shard compared stamps with
the time of the actor's shard, the slower player would see the faster one's write in their future. It
evaluates the actor's clock at its own log time instead, which is never lower than any entry that led
to an earlier write.

## Milliseconds

Cluster time is in milliseconds like universe time, so that a subspace is an exact integer and two
clocks can be compared for equality. At 100,000x one step is 100 s of universe time. A warp therefore
ends at the first step that reaches `stop_time` and is clamped to it, and the 1x clock continues from
exactly there.
