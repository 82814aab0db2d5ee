# Moving cold history to an object store

## Problem

With history pinned, a replica grew by 1.72 GB/h, and [no lossless code](../measurements/history-growth.md) gets below 1.14. Keyframes inside burns and
definitions are most of it, and are rarely read. The difficulty is that replicas do not hold the same bytes: each seals its own chunks,
and cleans up at its own pace.

## What moves

**Whole closed chunks.** Simplest, and not built. Nearly every landing in the past would need the store, and most players are in the past.

**A second stream for burns, from the start.** Not built. It changes the cost without a store, and leaves existing history where it is.

**Runs of burn keyframes, replaced by stubs (chosen).** A stub is a version with a reserved write kind, so the codec and cleanup did not
change. A replica drops a run only if it has the run's first keyframe and its successor. Between two keyframes that replicas share, the
choice of either meets the error bound. The price is that each move decodes and encodes the vessel's open chunk.

For chat, only the text moves. Whole messages would have needed a stored list of pending redactions, and the index by sender would stay
anyway. Short messages therefore gain little.

## How it commits

I first planned a deadline in each object's name, after which its commit would be refused and the sweeper could delete it. A
compare-and-swap on the catalog's revision does the same without any time, and also rejects duplicates.

Reference counts would differ between replicas, so the leader audits segments instead: a keyframe block is dead below the floor, and a
definition's block when no record refers to it. That has one trap. A follower can have a move, the block's deletion and a new upload of the
same definition in one checkpoint, and would end with a reference to nothing. A new definition therefore remembers the revision at which it was
stored (`DefinitionStoredAgainOutlivesItsDeletedBlock`).

A follower that dropped its copy without having a store could not read it, as during the restarts that add one. Letting it keep its
copy fails at the next snapshot. So nodes register in the bucket itself, which also proves their credentials.

## Backups

Naming the bucket's objects would make backups small, but then no object could be deleted while any backup exists, and redacted text would
stay. They are copied instead. Restoring them into the nodes' disks would need no store, but four times the space that the nodes are sized for.

## Result

0.41 GB/h per replica and 1.45 in the store ([method](../../docs/object-store.md#measurements)). Against the earlier run, keyframes fell
from 0.82 to 0.21, and definitions from 0.67 to 0.07. The goal of 0.2 is missed: events, coasting states and stubs alone take that much.

A first fit gave 0.65, of which heads and shard state were 0.22. Two backups, 313 s apart, showed that the number of heads had grown by
0.4%, and their bytes by 1.2%, as vessels got an open chunk for the first time. The rest was compaction.

## What stays local

A fit of file sizes was too noisy to tell 0.4 from 0.6, so tables of overwritten values now count by their live bytes. Four window lengths then gave
0.444 to 0.456 on one run of 2,400 players. To attribute the keyframes, I replaced the burns in 2,400 aged player-hours by stubs:

| per player-hour | count | bytes each | GB/h |
|---|---|---|---|
| First version of a vessel | 7.8 | 177 | 0.083 |
| Coasting state after a burn | 28 | 34 | 0.058 |
| Stub | 28 | 16 | 0.026 |
| Change of definition | 4 | 69 | 0.017 |
| Other updates and events | 28 | 16 | 0.027 |

zstd on the last level saves 13% of these values offline, against 2 to 3% with the burns, so it is on only beside a store. On the cluster, keyframes
fell from 0.209 to 0.186 GB/h, one run each. Not built, at about 0.015 GB/h each: a code of its own for stubs, definition keys of 8 bytes, and a
single copy of closed tubes. All three would leave about 0.35. Reaching 0.2 means moving first versions and coasting states, which every landing in the past reads.

## Bugs

- **HTTPS stalled cold reads.** libcurl caches its CA store only without a CA directory, and Debian's build sets one. With the system's bundle, 64
  new connections took 2,167 ms of CPU in a process of 67 MB, and now 336 ms and 20 MB. That directory was also trusted beside `ca_file`. `S3ClientTest` now runs over HTTPS.
- **A landing just before a burn waited for the store.** A gateway fetches 6 s at once, and the fetch failed as a whole. A local read now ends
  before its first missing block. `FailingStoreAffectsOnlyViewsOfABurn` found it.
- **Deletions waited for a minute after each backup.** The simulator reported a leaked object: the source renewed its lease until its idle
  timeout. It now stops with the last block (`SlowBackupKeepsWhatTheClusterDeletesMeanwhile`).

To test the simulator's checks, I skipped the comparison after an upload, and then let the sweeper delete undecided objects. Of 16
seeds, two reported the first, and one the second.

## Left open

- A backup reads one object at a time per node, and is never incremental.
- A sweep lists all of a shard's objects, at one request per thousand.
- I did not measure what the moves cost in CPU at full size.
