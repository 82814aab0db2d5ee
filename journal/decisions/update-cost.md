# The cost of a durable update, with several loops per node

## Problem

`writes` [took 7.57 µs per update](../measurements/peer-comparison.md#with-several-loops-per-node), 0.52 of Valkey's, against a target of 0.39.
**The target is still missed.** The two changes below save about 0.25 µs of 10 to 13 on a busy machine, all of it in `store`. The comparison with the peers was not run again.

## Measuring

Two or three clusters side by side, on a 32-core Intel virtual machine with a load of 20 to 45, built by GCC without profile guidance, unchecked. Figures are the threads' CPU time over 20 s, in µs per update.
`writes` ran at scale 0.25, with 105,000 to 188,000 updates a second, and `steady` at scale 0.1. Unchanged threads differed by up to 5% within a pair in `writes`, and by up to 11% in `steady`, so the totals show nothing.

| `store`, µs per update | before | skip pointers | and reused contexts |
|---|---|---|---|
| `writes`, first run | 1.81 | 1.55 | |
| `writes`, second | 1.49 | | 1.23 |
| `writes`, third | 1.88 | | 1.68 |
| `steady`, first run | | 3.61 | 3.07 |
| `steady`, second | 3.40 | | 3.10 |

All threads took 10.66, 10.75 and 13.29 µs in `writes` before, and 10.37, 10.67 and 12.98 after.

## Each change

**Skip pointers in the update log.** A checkpoint followed 48 lists in turns, to their ends. A list that outlasted the others was then read one cache miss at a time, and one that exceeded the cache was missed twice.
The log now records the address of every 32nd update of a vessel, and the checkpoint follows 32 such intervals in turns. Unpacking and its prefetches fell from 0.097, 0.065 and 0.055 cores to 0.054, 0.039 and 0.034.
**`steady` gains little or nothing** (0.0034 to 0.0025 cores, about 65 and 50 samples), because few of its lists exceed the 128 updates that are prefetched as before.
A pointer to the fourth predecessor in each record was not built: it would enlarge the record and the head that both loops access.

**One zstd context per thread.** `ZSTD_compress()` and `ZSTD_decompress()` create a context, which executes `CPUID` twice, and that traps in a virtual machine. Compressing 128 bytes took 12 to 18 µs, and 1.0 to 2.8 with a reused context.
The first payload of every keyframe chunk paid it, when written and when read. The samples at those instructions were 6.6% of `store` in `steady` and 3.7% in `writes`, and are gone.
Earlier profiles at full size had 0.015 cores there in `steady`, and 0.018 on the query workers in `combined_machine_loss`; those runs were not repeated.

## What failed

| attempt | result |
|---|---|
| `prefetcht1` instead of `prefetcht0` everywhere, to release fill buffers sooner | 10.55 µs against 10.06, in one pair. The instructions were patched in the program, so there is no commit. |
| Prefetching the change queue on the scene loop | Applying a batch took 0.140 and 0.154 cores against 0.141 and 0.149, and 0.041 against 0.042 in `steady`. Committed and reverted. |
| Unpacked versions that do not own their attributes, to avoid two atomic operations each | Unpacking took 0.025 and 0.022 cores against 0.031 and 0.027, and nothing less in `steady`. `store` took 1.66 µs against 1.68, which does not justify a pointer that can dangle. Reverted with the above. |
| A faster import through the reused contexts | A wrong guess: `store` took 14.5 s against 13.9. A launch alone starts no keyframe chunk. |

## Against the release

`writes --scale 0.25`, one profiled run each, one after the other on that busy machine. The release had one CPU per node and reached 168,000 updates a second, against 228,000. Figures are µs per update, from the samples of 20 s.

| | main loops | scene loops | gateway loops | `store` | `log` | `heap` | others | all |
|---|---|---|---|---|---|---|---|---|
| 3f07c25 | 5.9 | | | 1.4 | 0.4 | 0.3 | 0.4 | 8.4 |
| 2cb4574b | 3.7 | 2.0 | 1.1 | 1.2 | 0.5 | 0.4 | 0.2 | 9.2 |

So here the release is only 8% cheaper, and the difference is in the loops. The profiler also charges each context switch, of which the release has fewer. The 0.39 was measured at an earlier commit and without the scenario's viewers; the release itself probably misses it too, but was not run beside Valkey.
The split into loops adds the change queue, a second look-up and prefetch of each head, and the wake-ups. Cheaper fitting of tubes has paid for a part of that. [Pacing the main loops](relay-ticks.md) changed nothing in this scenario.

## What holds the rest

The profile of `writes` is flat: outside the kernel and the update lists, no function had over 0.04 of 2.0 cores on any thread. These were not built:

- **Coalescing a vessel's updates within a batch on the scene loop.** Those updates already hit the cache, and a pilot in `steady` sends ten a second, so a round of 4 ms has nothing to coalesce.
- **Not copying the previous payload of a vessel that no feed streams.** The copy is 2.5% of the scene loop in `writes`.
- **Fewer copies of Raft entries.** Decoding, encoding, sending and the log's two copies are 1.4% of all samples together.
- **One table of bands for the index and the matcher.** Computing, prefetching and extending the two bands is about a fifth of the scene loop in `writes`, and a tenth in `steady`. It is the largest item, but the two are cleared at different times. They were [padded](padded-bands.md) instead.
