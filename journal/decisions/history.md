# Storing vessel history

## Problem

One player in the past pins all later history. At 110,000 writes a second, 1 GB/h per replica is
2.5 bytes per write for everything: versions, events, definitions and indexes. The event loops
append 330,000 versions a second over three replicas, and must stay free for sockets.

## Traffic

`tools/microbench/history_traffic.h`: 625 players for an hour after 15 minutes of warm-up, scaled by
96. Activities last 24 s on average, which gives the expected 500 warp ends a second, but also 500
separate burns a second. Thrust has 2% white noise, the 8 changing payload bytes are random, and so
is each vessel's initial payload. Definitions compress 8 times, which is the best case. Everything
is in low Earth orbit. The figures are extrapolated from one shard, not taken from a cluster.

## Both policies on the same traffic

| | thinned, 10 minutes exact | exact for ever |
|---|---|---|
| keyframes, share of writes | 3.3% | 100% |
| version bytes per write | 1.44 | 23.09 |
| all permanent bytes per write | 3.40 | 25.02 |
| growth | 1.34 GB/h | 9.89 GB/h |
| largest error; mean error | 24.1 m, 0.996 m/s; 0.84 m, 0.24 m/s | 0 |
| background CPU per write | 4.5 µs | 6.0 µs |
| read of one past state | 25 µs | 44 µs |

Thinning is the default: 7 times smaller, and no more CPU, because RocksDB compacts less.

**The 1 GB/h target is missed on this traffic.** Definitions are 0.43 GB/h, and nothing in this
module can shrink them. The other 0.91 GB/h is keyframes 0.57, orbit index 0.20, stored indexes 0.11
and tombstones 0.03. A keyframe averages 44 bytes, launches included. Their number follows from the
rules: thrust lapses after 5 s, so a burn needs one at least that often, plus its start and two at
its end. Not tried, with estimated gains: one keyframe at the end of a burn instead of two (0.07
GB/h); orbit index entries of 80 bytes instead of 160 (0.10); a tube reference fitted to the middle
of a burn. Together they would still not reach the target at 500 burns a second.

The figures so far are those of format 1. [../measurements/history-growth.md](../measurements/history-growth.md) continues from them.

## Tube radius

| limit | tubes per second | index bytes per write | growth |
|---|---|---|---|
| 25 km for up to 30 minutes, otherwise 2 km | 440 | 0.96 | 1.42 GB/h |
| 25 km always | 350 | 0.78 | 1.34 GB/h |

The first rule keeps long coasts thin, and so closes a tube at both ends of a warp. I expected the
second to halve the count; it removed a fifth. It stays. Its cost is more false matches for scenes
in the past, which I estimate at a few reads per scene and have not measured.

## Choices made by estimate

These alternatives were rejected on paper and not built.

- **A keyframe chunk per checkpoint.** A version coded in full is about 260 bytes. For the 12,000
  vessels under thrust, every 10 s, that alone is 1.1 GB/h. So each checkpoint extends the last
  chunk under the same key.
- **Predicting with the orbit module's propagator.** Any later change to its rounding would silently
  corrupt stored chunks. The codec has its own integration step and stores mu, and a test pins the
  bytes.
- **Seeking in detail.** Detail is about 60 overlapping files, and a seek reads a block of each. The
  vessel's record lists its detail chunks, so reads are point lookups behind Bloom filters. Detail
  repeats the keyframes, so a recent read needs no merge.
- **Cleanup as a separate job.** It would race with checkpoints and with the deletion of a replica.
  Inside the checkpoint's batch it is atomic and ordered. A queue by universe time replaces a sweep,
  whose cost would grow with history.
- **Decoded heads for all vessels.** About 800 bytes each with the index. Packed heads measure 501
  bytes, which is 2.8 GiB for 2,000,000 vessels and three replicas. The price is 1.9 µs to read an
  idle head.
- **Sampling the error.** Samples miss the jump when thrust lapses, and extremes within a long coast.
  `bound_deviation` proves a bound in steps over one orbit, and extends it by the difference of the
  periods. Where it proves nothing, the version is kept.

## CPU

The profile was flat: allocation 8%, bit writing 4.5%, Kepler propagation 6%, impact and escape
prediction about 4%. I added shortcuts for motions far from any impact or escape, skipped membership
updates for plain runs of updates, and wrote bits and compared payloads a word at a time, all in one
step. The shared machine's noise is as large as the gain:

| µs per write, thinned | first run, narrow long tubes | before | after |
|---|---|---|---|
| append | 0.61 | 0.79 | 0.77 |
| background encoding | 2.64 | 2.98 | 2.76 |
| indexing (not changed) | 0.61 | 0.71 | 0.79 |

So no gain is established. At full size history costs about 0.6 cores on the loops and 1.5 in the
background. Indexing is lazy: the 0.79 µs applies only to a replica that is queried between any two
updates of a vessel.

## What the tests found

The comparison with a plain model found one bug. A read of events only skipped detail to save time,
and so could return, as the version in effect, an event that an update had superseded.

## Open

- A listing skips entries that do not exist at the reader's time. Each call is bounded, but a reader
  for whom few vessels exist gets many short pages.
- Tombstones stayed in memory at first; [../measurements/memory.md](../measurements/memory.md#tombstones) moved them to disk.
