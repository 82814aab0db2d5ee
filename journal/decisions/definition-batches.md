# Definitions in compressed batches

## Problem

In `realistic` at full size, a definition took 20 s at the median, and 5,400 bytes per player and second went out. Each one
cost a request, a read barrier, a look-up, a second read with another barrier, and a decompression. A player had one in
progress at a time, and a node read two.

## Options

| option | verdict |
|---|---|
| The server pushes the definitions of entering vessels | It does not know the client's cache, and most vessels of a player's own site are in it. Not built. |
| Request by hash | A hash is no proof that its definition is in the player's past. Not built. |
| Request by vessel, answered from the versions that the connection has been sent (chosen) | The view has already released those versions, so visibility needs no look-up, and a definition that a hash names needs no barrier. |
| Send the shards' dictionaries to clients | 96 dictionaries of 112 KiB are 10 MB, as much as 6,000 compressed definitions. Not built. |
| Compress a dictionary's frame again without it, once per cache miss (chosen) | By [the dictionary's measurements](definition-dictionary.md), real craft files then shrink about 5.7 times instead of 11. The bots' definitions get no dictionary, so **this path's CPU is not in the runs below**. |

A batch to a data node is best effort. Whatever it lacks is read singly, after a barrier, with retries and the object store. That
one fallback covers a lagging replica, a lost shard and a cold block, and none of them delays the other definitions of the batch.

## The check

The checker first accepted any definition that a named vessel had ever had in the player's past, because the view may lag. That let a superseded one pass. The contract is
exact, though: the server answers from the versions that it has sent. `DefinitionBatchCheck` therefore collects the versions that the recorded view holds between the request and the reply, and accepts only
their definitions. The checks of views bound how old those versions are. The server needed no change. Three planted cases must fail: a definition that was superseded before the request, one that the view
has not received yet, and one of a vessel that is not in view.

## Measurements

`realistic --scale 0.05` (3,000 players), three nodes on three CPUs of a busy 32-core machine, the same bots for both
servers, alternating, unchecked, 40 s. `definition` times the nearest 32 vessels.

| server | `definition` p50, p99, ms | bytes per player and second | with IP headers | cores |
|---|---|---|---|---|
| 3f07c25 | 15.9, 418; 16.9, 442 | 3,263; 3,519 | 3,860; 4,117 | 0.86; 0.77 |
| batches | 2.9, 12.5; 3.4, 13.3 | 1,230; 1,223 | 1,785; 1,768 | 0.81; 0.76 |

A checked run of 60 s had 1,192 bytes, a p99 of 14.8 ms and no violation among 169,499 definitions.

At this scale the nodes are not saturated, so the release's wait is 0.4 s and not 20. The gain in CPU is within the noise of this
machine. The full-size scenario was not run with this change alone. Compression and batching were not measured apart: the first accounts for the
bytes, and the second for the wait.
