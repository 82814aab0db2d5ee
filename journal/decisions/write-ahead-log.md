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

## Whole blocks

**Symptom.** With the 4 KiB block at the end of the log scrambled on all three nodes, acknowledged chat was lost
without a warning in 5 of 6 runs.

**Cause.** Records were padded to 512 bytes, but a disk writes 4 KiB blocks, so each commit wrote up to seven
acknowledged records again. The simulated disk tore only sectors, and ignored a write of unchanged bytes. Two more
writes had the same fault: the rewrite of the last record described above, and RocksDB's appends to its `MANIFEST`.

| option | verdict |
|---|---|
| Pad each record to 4 KiB | chosen |
| Write the partial block to two locations in turn | Saves space but no written byte, and recovery must choose between copies. Not built. |
| At a start, sync the last record without writing it | Wrong after a failed sync. |
| At a start, move the last record to a new segment | Chosen. The new header ends the old segment before that record, so the rename switches both. |
| `max_manifest_file_size = 1`, so that each flush or compaction writes a new `MANIFEST` | Chosen. It costs two more syncs for each, off the log's thread. |

I expected the padding to multiply the bytes written. It lowers them, because a record no longer straddles a block
that it does not need. These are computed from the sizes of 1,000 consecutive records of one node under `steady --scale 0.01`:

| bytes per sync | payload | written before | written now | space before | space now |
|---|---|---|---|---|---|
| as recorded | 1,187 | 5,071 | 4,137 | 1,461 | 4,137 |
| multiplied by 19, about a node's share at full size | 22,562 | 26,407 | 24,572 | 22,830 | 24,572 |

The cost is space: at most 4 KiB more for each of 125 rounds a second, or 10 MB for the 20 s that a log covers.

**Tests.** `LogFilesTest` scrambles real files, and the simulated disk now scrambles written blocks. That alone did not
catch the planted bug `rewrite_acknowledged_blocks` in 40 seeds: a crash of all nodes never fell between a write and its
sync. Cutting all power during writes did not either, in 131 cuts, while each disk scrambled by chance, because one intact
replica repairs the others. With all of them scrambling, one of 60 seeds catches it.
