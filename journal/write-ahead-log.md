# One write-ahead log for all groups

A node holds up to 97 Raft groups. A sync for each group would cost more than everything else on the
write path, so they share one log with group commit. `docs/storage-formats.md` has the format.

## Cheap syncs without a slow start

`fdatasync` is slower when it must also record a new file size or extent. The usual answer is to
zero-fill whole segments in advance, but tests start many nodes, and a 16 MiB fill on the log's thread
would also stall commits. Instead, a record that passes the end of a new file is written together with
256 KiB of zeros. After two checkpoint cycles, released segments are reused and no zeros are written.

`storage_benchmark`, one synced 8 KiB record per iteration, three runs of 1,000 on an 8-core machine
with a load average of 6. Segment changes are included.

| file | wall time, µs | CPU time, µs |
|---|---|---|
| growing with each record | 552, 500, 433 | 180, 185, 180 |
| zero-filled 256 KiB ahead | 289, 259, 242 | 91, 98, 96 |
| reused | 257, 212, 186 | 74, 86, 64 |

Zero-filling halves the cost, and reuse saves about another sixth. The CPU time was the surprise: one sync
costs as much as several socket sends, so the number of syncs has to be limited too (`replication.md`).
`O_DIRECT` was not tried.

## Torn write or corruption

The whole group commit is one record, it starts on a sector boundary, and the next one is written only
after it is synced. So only the last record can be torn, and a valid record after an invalid one proves
corruption. With a checksum for each entry that would not follow, because the sectors of one write reach
the disk in any order. The price is 256 bytes of padding per sync on average.

Damage to the very last record still looks like a torn write, and a deleted first or last segment looks
like a shorter log. All of these equal an old copy of the disk, which the restart rule already covers. For
the same reason a corrupt log needs no repair protocol: the node keeps the valid prefix. A group with one
voter has nobody to ask, so its node refuses to start if it detects corruption.

The segment number would not do as the checksum's seed. Numbers are used again after corruption, and a
player's payload could hold a well-formed record for a number that is easy to predict. The seed is a random salt.

## A failed sync

The first error is final for the process. That alone is not enough: after a restart the record may be
readable from the page cache, with its pages marked clean and never written. The replica would
acknowledge it, and a later power loss would leave a hole in the middle of the log. Recovery therefore
writes the last record again before it syncs. Without that write, two fault tests fail.

## Releasing segments

| option | problem |
|---|---|
| Track each group's oldest needed segment | One group without a quorum holds an uncommitted entry indefinitely, and the log of all groups grows without bound. Votes need a second home. |
| Log each group's unapplied entries and hard state again at its checkpoint (chosen) | A few entries per group are written twice every 10 s. |

With the second, a cycle releases everything from before its start, with no bookkeeping. Only the second
was built.
