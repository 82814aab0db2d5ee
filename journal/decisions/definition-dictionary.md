# A dictionary for definitions

## Problem

Definitions are 40% of pinned history. Real craft files share part names and keys, but the median one has 1.4 KB, too little for zstd
to learn them from.

## Options

**Against the predecessor.** Not built. A launch and its debris have no predecessor, and they are six of the workload's ten definitions.
A chain also ties cleanup to later versions, and would cost one request to the object store per link. The craft files at hand
have no revisions, so I could not have measured it.

**A dictionary per replica.** It needs no log command, but all replicas must decode the frames that one leader has uploaded.

**A dictionary per shard, through the log (chosen).** One for the whole universe would save 10 MB per copy, and serve small universes
sooner, but needs a coordinator.

## Numbers

698 craft files from LunaMultiplayer's server tests, split by alternating names. Each cell trains on one half and compresses the other,
and then the reverse.

| dictionary | samples cut at | level 6 | level 9 |
|---|---|---|---|
| none | | 5.72, 5.77 | 5.78, 5.84 |
| 32 KiB | 32 KiB | 10.58, 11.05 | 10.96, 11.48 |
| 112 KiB | 32 KiB | 11.16, 11.59 | 11.65, 12.13 |
| 112 KiB | 128 KiB | 10.96, 11.50 | 11.45, 11.99 |
| 256 KiB | 32 KiB | 10.21, 10.54 | 10.38, 10.68 |

I had expected more data and a larger dictionary to help. Both hurt with this few samples. Level 9 gains 4% and runs at 70 instead
of 120 MB/s, so the level stays 6. Training takes 0.13 to 0.15 s. The production code holds an eighth of its samples back to decide whether
the dictionary pays, and reaches 11.08 on the first split.

## The trigger

Training first sampled only definitions that had not moved to the object store yet. A shard needed 400 within 10 minutes, so a universe of
under 25,000 players never got a dictionary. Samples are now fetched from the store, at most 32 KiB each
(`LeaderTrainsADictionaryOnDefinitionsThatHaveMoved`). Holding definitions back until 400 had arrived was the alternative, at the cost of local space.

In one run on real processes with MinIO, training shrank synthetic definitions from 1,019 to 102 bytes in the store. They stayed at 102 after all replicas had moved to
other nodes, and after each of two successive backups and restores into new buckets. All 502 definitions were read back unchanged.

## Left open

A game update that renames its parts makes the dictionary useless, and nothing replaces it. Frames carry their dictionary's id, so that
needs no new format.
