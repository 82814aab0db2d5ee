# Scene loops: measurements

The design is in [scene-loops](../decisions/scene-loops.md). All runs are single, without profile guidance.

## The commit loop

`steady --scale 0.1` on three nodes with one gateway loop each, one binary, on a 32-core machine that other work saturated. Waits mean nothing there.

| `scene_loop_count` | commit loops, cores | scene loops, cores | server, cores | frames per player and second |
|---|---|---|---|---|
| 0 | 0.41 | | 1.17 | 7.3 |
| 1 | 0.33 | 0.18 | 1.24 | 7.2 |

So at a tenth of the load the commit loop sheds a fifth, and the sum grows: small batches pay for wake-ups and cold caches. The row without a
scene loop also runs the queue and the copy. Appending to the queue was 0.9% of the commit loop, and handing batches over 4.6%.
With 2 million vessels and those 6,000 players, three nodes peaked at 5.8 GiB in all.

The gain of the query workers and of the resumption on workers was not measured by itself. The workers used 0.11 cores in the run below.

## Full size

`combined_machine_loss` on 21 CPUs of a quiet 32-core machine (AMD EPYC), unchecked, for 172 s: three machines, each with one commit loop, one scene
loop and four gateway loops. One machine is killed at 102 s. It precedes the last two changes of the next section.

| | this run | release, in [time-accounting](time-accounting.md) |
|---|---|---|
| `update_ack` p99, worst 30 s window | 369 ms | |
| the same in the last phase, after the reconnections | 40 ms | |
| longest write gap, view gap | 9.8 s, 29.3 s | 39 s, 39 s |
| memory | 14.6 GiB | 19.2 GiB |
| commit loop, busy over the run | 55 to 57% | |
| scene loop, busy from 120 s and from 150 s | **92%, 99%** | |

The run misses its waits after the kill. The gateway loops were 88 to 92% busy then, and one scene loop per machine is not enough.

| share of the scene loop's time | before the storm | 110 s | 160 s |
|---|---|---|---|
| applying writes | 40% | 38% | 33% |
| of that, feeds and deferring matches | 15% | 17% | 14% |
| matching | 25% | 27% | 23% |
| of that, the SIMD filter | 11% | 13% | 11% |
| loads and confirmations | 19% | 23% | 20% |
| of that, queries of the heads | 13% | 15% | 13% |
| writes that had waited for credit | | | 7% |

## The node benchmark

`bench_node_benchmark`, on the saturated machine. `apply` does not change between the rows, so the ratio removes most of the noise.
Unlike a node it has no huge pages, so it may overstate what prefetching gains.

| change | shards, feeds, gateways per site, window | `feeds`, cores | `feeds` / `apply` | versions sent per second |
|---|---|---|---|---|
| lists of members instead of masks | 18, 6, 1, 256 KiB | 0.242 to 0.179 | 2.13 to 2.05 | 30,000 |
| | 24, 4, 1, 256 KiB | 0.357 to 0.331 | 2.20 to 2.14 | 60,000 |
| | 24, 128, 1, 256 KiB | 0.609 to 0.376 | 3.44 to 2.37 | 61,000 |
| prefetching lists and queued members | 24, 4, 8, 256 KiB | 0.669 to 0.478 | 4.06 to 3.24 | 218,000 |
| | 24, 4, 8, 64 KiB | 0.633 to 0.503 | 4.00 to 3.37 | 56,000 to 58,000 |
| differences from the queue | 24, 4, 8, 256 KiB | 0.478 to 0.407 | 3.24 to 2.82 | 219,000 to 309,000 |
| | 24, 4, 8, 64 KiB | 0.503 to **0.523** | 3.37 to **3.57** | 58,000 to 68,000 |

In the profile of the fourth row, relative to `apply`, the prefetching took the visits of members from 0.69 to 0.49, and the queue from 0.63 to 0.32.

## Checks

- The simulator, with 0 to 2 scene loops and a queue of 4 KiB in some seeds: 337 of 338 seeds passed, over four commits. The queue overflowed in 15 of 100.
  The other seed ended with a replica that had not caught up behind a cut link, and was not diagnosed.
- Six planted bugs in this code were found: `skip_match_log_replay` and `keep_index_after_overflow`, which are new, `read_from_isolated_replica`
  (at seed 115), `ignore_frame_across_boundary`, `skip_landing_barrier` and `ignore_lagging_feeds`.
- `faults --scale 0.003` for 100 s under ThreadSanitizer, with two scene loops: no violation. Its three reports were all within RocksDB, which is not instrumented.
- `combined_machine_loss --scale 0.03` for 135 s with two scene loops per node, checked, on the saturated machine: no violation.
