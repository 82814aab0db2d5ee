# A returning node installed snapshots for ever

**Found by** each node's metrics and logs in a full-size `combined`, while we traced [the stalls](stalls.md). 90 s after its return, the
killed node had installed 17 snapshots, some shards' twice, and served 2 of its 19 replicas. Its partners stayed saturated, and their shards had no spare voter.

**Cause.** After a snapshot, a replica needs the entries since. A full node retains only 26 MiB of entries, an eighth of its log budget, which
is about 40 s of one shard. The node received twelve snapshots side by side, each of which took 30 s or more, so the entries for
all of them were dropped. Snapshots did take turns, but only from 1 GiB on, a limit that is older than the budget. The senders also spared the entries
of queued and refused transfers, which nobody needs, as much as those of running ones.

**Fix.** Once a node has staged more than that eighth, only its two largest transfers continue. A sender drops the entries of
queued and refused transfers first.

**Cost.** A rebuild is less parallel; [stalls.md](stalls.md) has the runs. A shard whose own log outgrows the retained entries during
one transfer still needs a larger `buffer_memory_mib`.

**Test.** `LargeSnapshotTest.RebuildEndsAlthoughTheLogBudgetDoesNotCoverAllTransfers`. Without the fix, 34 snapshots do not rebuild its 8 shards.
