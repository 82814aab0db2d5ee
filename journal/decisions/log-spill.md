# Keeping an absent replica's log on disk

## Problem

At full size a node logs 17 MB a second, and its memory budget retains about 26 MB beyond the checkpoints. In `combined_machine_loss`, an absence of
20 s therefore cost a snapshot of every shard: 24 transfers in 63 s, of a universe that was four minutes old. The two survivors read their whole store
meanwhile, and kept serving the returned machine's feeds and players. With years of history, each restart of over 5 s would take hours to repair.

## Options

| option | why not |
|---|---|
| A larger memory budget | 20 s take 400 MB, and a machine's reboot takes minutes. The memory would fill on both survivors, just when a failure of either stops the shard. |
| Read the write-ahead log | Its records interleave all groups, so each group would scan all of it. It would also have to outlive its checkpoints. |
| Map a file, and point the entries into it | Raft would be unchanged, but the commit loop would take page faults, and an unreadable page would be sent as zeros. |
| **A temporary file per group, read ahead in checked blocks** | Chosen. Raft keeps each entry's position, and only learns that an entry may be unloaded. |

The file is unlinked as soon as it is open, so it needs no recovery, no format version and no clean-up. An error drops the entries, and the replica gets a snapshot as before.
So does a write that would leave [less than 1 GiB free](../bugs/log-spill-fills-disk.md).

A replay applies every update, and a snapshot only copies their packed form. So the files are bounded by 2 GiB and 5 minutes. Once a needed entry has been dropped, nothing more
is spilled until the member is back within the log; otherwise a node that is gone for days would double the survivors' writes.

A snapshot's recipient is exempt from both the age and that rule. On real machines, a replica whose host had withheld two cores installed 34 snapshots in three minutes and
never caught up, because the entries after each one were dropped during its transfer.

The groups of a node share the bounds [by priority](../bugs/replica-repeats-snapshots-after-import.md): a snapshot's recipient, then a leader, then a follower.

## Result

One run each at full size on a 32-core machine, with an absence of 20 s:

| | snapshots | the returned node is ready after | `maintenance` threads, whole run |
|---|---|---|---|
| before | 24 | 65 s | 0.29 cores in 210 s |
| with the files | 0 | about 11 s | 0.14 cores in 105 s, index merges included |

The leaders load about 150 blocks a second each. The returning node's commit loop is the limit, at 91%.

The larger entry record shifted a simulated drain to a view gap of 250 ms, which a test forbids. The cause was older: a lost shard waited for the next
periodic check, up to 100 ms, and a drain loses shards in several steps. It is now assigned after 25 ms.
