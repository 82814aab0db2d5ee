# Backups

## Problem

A backup of a running cluster must not hold half of a dock or trade. Shards checkpoint at different
moments, and a mailbox breaks if its receiver is ahead of its sender, or if its sender has dropped a
message that the receiver does not hold.

## Options

**Pause all writes, then copy.** Simple, but every player stalls until the slowest node has written a
checkpoint. Not built.

**Markers through the mailboxes (Chandy and Lamport).** It needs a message between each pair of
shards, 9,120 for 96, and new replicated state. Not built.

**The last checkpoint plus the log up to a cut.** It costs the source nothing, but a restore would
have to replay entries outside Raft. Not built.

**Checkpoint at one cluster time (chosen).** Every entry has a cluster time, and no effect has a lower
one than its cause, so the entries up to any time form a consistent cut. The command picks a time two
seconds ahead and names one replica per shard, a follower if possible. That replica stops before its
first later entry, starts a checkpoint, and goes on; a store snapshot queued behind the checkpoint is
the backup. Messages in flight are in the outboxes, so a restored cluster finishes them. The files
are ordinary replica snapshots.

A restore writes the records into empty nodes and founds a cluster on them, so it may have any number
of nodes. Its epoch is the wall-clock second: with the backup's epoch plus one, two restores of one
backup would share an epoch, and a client could see time go backward within it.

## Evidence

The simulated test backs up while seven players trade with one station as fast as they can, restores
on four nodes, and adds up goods and trades. It passes on its eight seeds. With each node cutting at a
time of its own, 100 ms apart, it fails on all eight.

One run with 300,000 vessels and no players, on a busy 8-core machine: the backup (37.9 MiB) took
2.7 s, of which 2 s is the lead time, and a restore took 5.2 s until ready. The files are twice the size of a node's store because they are not
compressed.

`tools/drills/backup.py` repeats the check with real processes and bots
([figures](../../docs/performance.md#recovery)). Its run shared saturated cores with other work, so it says
nothing about the backup's effect on latency.
