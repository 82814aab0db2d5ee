# Shrinking pinned history, and measuring it on a cluster

## Problem

The microbenchmark gave 1.34 GB/h per replica against a target of 1, and no cluster had been measured.

## Each change by itself

One run each of `history_benchmark`, on unchanged traffic. Sizes repeat exactly; CPU does not.

| change | part | GB/h before | after | total | cost |
|---|---|---|---|---|---|
| Field coder: Kepler prediction over long coasts, mean thrust over skipped versions, widths per context, one flag for regular versions | keyframes | 0.570 | 0.502 | 1.274 | none seen: encoding 1.84 to 1.76 µs per write |
| A 1 KiB chunk merged into an 8 KiB one, instead of 2 KiB chunks | keyframes | 0.502 | 0.466 | 1.239 | a read of the past takes 39 to 56 µs instead of 26 |
| Packed index leaves, with rounded tubes | orbit index | 0.201 | 0.060 | 1.098 | see below |
| Rounded tubes, zstd and no Bloom filter in the last level (not measured apart) | stored indexes | 0.108 | 0.070 | 1.060 | none seen |

All CPU per write was 5.5 µs before, and 4.9 and 6.6 µs in two runs after, on a saturated machine.

**Chunks.** Each chunk repeats the payload and attributes, 250 bytes. Simply making them larger would
make every checkpoint decode and rewrite four times as much, hence the two sizes.

**Rounding.** A tube is kilometres wide, so millimetres are wasted on it. But a rounded velocity changes
the period, and over a warp of a month the orbits would part by hundreds of kilometres. So five
components are rounded, and the sixth restores the energy.

**Packed leaves** drop the 56-byte filter key for 7 bytes of bounds. Among 1.5 million tubes a query then
took 108 to 111 µs instead of 67 to 76. I blamed the weaker filter; it was a missing prefetch. With it
both take 60 µs.

## The cluster: 1.87 GB/h

The microbenchmark is lighter than the bots in two ways, and both readings fit the reference workload.

| | microbenchmark | bots |
|---|---|---|
| Definitions per player-hour | 5.5 | 10: debris has one |
| Their random bytes, which no coder can shrink | 0.41 GB/h | 0.68 GB/h |
| A burn under the main engine | straight, 2% noise | turns at 0.1 rad/s, 5% noise |
| Keyframes in it | every 4.8 s | every 1.4 s, of 32.6 bytes: 0.7 GB/h |

**The target is missed, and coding cannot reach it with these bots.** Definitions leave 0.32 GB/h, which
is 11 bytes for each of about 8,000 keyframes a second. By my estimate the noise in one keyframe's thrust and
velocity alone is 14 bytes. What would help changes a guarantee, and was not done:

- A velocity tolerance of several m/s, which is a setting. I estimate 0.5 GB/h less at 5 s per keyframe.
- Keeping the state after a burn but not the last one under thrust: about 0.05 GB/h.
- Rounding retained versions.

## What failed

- **Choosing the keyframe that reaches furthest**, instead of the last possible one. A model of a turning
  burn gave 10.2 updates per keyframe instead of 9.8, for several times the error proofs. Not built.
- **Entropy coding without a match search** for definitions in which two fast passes find no repetition.
  It suited the bots' earlier definitions of two random bits per byte, and nothing that resembles a craft
  file. Committed and reverted ("Compress definitions in one pass again").
- **The first long runs.** The import's freed heap stays resident (590 MiB, against 360 after a restart),
  and would have hidden any growth. The long scenarios now restart the nodes first.
- **The old control pinned history too**, because its offline accounts were up to a day behind. Its accounts
  now start within ten minutes, and its groups do not warp.
- **`replay` p99 was 4.8 s** once history was thinned during a run. The meter timed each dropped version as
  a coalesced one. It now does so only within `exact_retention`; delivered versions are timed as before, and
  p99 is 80 ms. [../bugs/test-changes.md](../bugs/test-changes.md) has its review.

## Second attempt: 1.80 GB/h, against a bound of 1.14

The verdict above rested on an estimate, so I recorded 152,000 exact versions from 300 bots, of which 10,631
are keyframes, and coded them offline.

| bits per keyframe | in the middle of a burn, new code | noise, mean over all keyframes |
|---|---|---|
| Velocity | 60.9 | 42.9 |
| Position | 22.8 | 14.8 |
| Thrust | 59.9 | 49.0 |
| Attitude | 33.3 | 27.2 |
| Stamp, sequence, flags, payload, attributes | 18.0 | not counted |

The last column is the entropy of the bots' uniform noise, computed for each recorded keyframe from the number of
updates dropped before it. It is 0.46 GB/h. With 0.68 GB/h of random bytes in definitions, **the verdict
stands**. But the old code was further from that bound than I had thought.

| | before | after |
|---|---|---|
| Bytes per keyframe offline, including about 7 for each vessel's first version | 38.6 | 32.4 |
| Keyframes on the cluster, GB/h | 1.09 | 0.86 |
| Everything on the cluster, GB/h | 1.87 | 1.80 |
| Keyframes in the microbenchmark, bytes per write | 1.18 | 1.31 |

The new code has filters for the thrust and the attitude, the unit length of a quaternion, extrapolated payload
words and adaptive Rice codes. I did not measure them apart. Coordinate descent on the recording chose the
filters' ten gains, and improved on my first guesses by only 0.4%.

The sum fell less than the keyframes. Definitions measured 0.72 instead of 0.64 with the same compression,
which is within their sampling error. Heads measured 0.12 instead of 0.04, mostly because universal compaction
keeps overwritten records for longer; that share is bounded. **The microbenchmark got worse**, and so did its exact
policy, from 8.7 to 10.1 GB/h. Its burns are straight and its payload changes random, so it gains nothing, and
pays for segment keys and for the code of an unpredictable word.

Tried and not adopted:

- **The optimal choice of keyframes**, by dynamic programming on the recording, saves 1.9% of them.
- **zstd on the last level of keyframes** saves 2 to 3%, for a third more CPU in RocksDB. Committed and reverted.
- **Arithmetic coding** was not built. I estimate 3% over the Rice codes.

The reference workload fixes neither the shape of burns nor whether debris has a definition, so both are now
scenario parameters, with unchanged defaults. With the lighter value of both, growth is 1.10 GB/h. I had
expected 0.8, and had overlooked the three keyframes that every burn needs at its start and end, and the launches.

## Third attempt: 1.72 and 1.25 GB/h

The aim was the light reading under 1 GB/h, and it is missed. I decoded a light run's store after 700 s:

| | share of keyframe bytes | bytes each |
|---|---|---|
| Within a burn, and its end | 54% | 22 to 33 |
| Start of a burn, which includes each account's first payload | 13% | 56 |
| First version of a chunk | 25% | 213 |
| Events, landed and coasting states | 7% | |

Only one change was worth making: zstd on a chunk's first payload takes a launch from 212 to 140 bytes, or 0.03 GB/h.
Its gain depends on the game: a launched payload has two random bits per byte here, and the later chunks of flying ships shrank by only 2 bytes.
Keyframes measured 0.82 instead of 0.86 GB/h, and 0.62 instead of 0.64 in the light run.

**The light sum rose from 1.10 to 1.25.** Heads measured 0.13 instead of -0.02, and -0.02 again in a third run: the fit aliases
with their compactions. Counting only tombstones, and adding the orbit index, the sums are about 1.62 and 1.15.

Estimated and not built, in GB/h of the light reading:

- **Not forcing the coasting state after a burn:** about 0. The error bound needs it, or its successor, anyway.
- **Not forcing the last state under thrust:** 0.03, but it is promised and checked.
- **Shorter keys, and no record for a removed vessel:** 0.015.
- **A definition coded against its predecessor, or a dictionary:** 0.01. The bots' definitions share only 32 bytes of text.
  Real craft files should gain much more, but we have none to measure.
- **Really straight burns:** 0.08. The light bots reverse their thrust halfway, which I had overlooked. That changes the traffic, not the system.

Even all of them would leave about 1.0.

## Memory

These were the first measurements; [memory.md](memory.md) continues them.

The sleeper adds 1.9% in one pair of runs. But memory is not flat: over the measured 30 minutes each node
grew by 15 MB with the sleeper and 16 MB without, while its keyframes grew by 5 and 0.7 MB.

A 13-minute run under jemalloc's heap profiler, with request outcomes kept for one minute, found no leak.
The live heap went from 96 to 97 MB per node, and the largest increase was the block cache, which is
bounded. That run's resident memory stayed at 360 to 395 MiB. So I suspect the cache and fragmentation in
mimalloc's large pages, which I have not shown. A run of several hours would tell whether it levels off.

Tombstones still take about 15 MB an hour per replica. A write must be refused without a disk read, so
they stay in memory. Varints in a list per slot would take a third, but look-ups would slow down as history
grows, and a B-tree would save only a quarter. Neither bounds them, so neither was built.
