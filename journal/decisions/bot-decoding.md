# The bots' cost per delivery and per frame

## Problem

In a checked `combined_machine_loss` and in `station_crowd`, the bots saturated their 11 CPUs, and the benchmark rejected the runs. In an unchecked full-size profile on a 32-core Intel
machine, they took 4.8 cores before the storm and 7.4 after it. Decoding differences took at least 1.4 of those, measuring views 0.6, and the timer queue 0.3. Nearly every other hot
instruction was the first load from an object that had left the cache, at about 150 ns each.

## Shared decoding

The members of a crew or a crowd receive the same bytes for the same base. Each worker now decodes them once. A bot still finds its own base, hashes its own bytes, and times and records
its own delivery. It takes the cached result only if the 64-bit hashes of both the bytes and the base match; the record keeps 32 bits of a state.

| option | verdict |
|---|---|
| A faster decoder for each bot | [Tried before](../measurements/crowds.md#station_crowd-at-975f0534), and slower. Each base is four cache lines to read and write. |
| Sharing whole frames | Not built. Far vessels are sent at each viewer's own phase, so frames differ. |
| Sharing inside the SDK's decoder | Not built. One client would pay for hashes and reference counts, and gain nothing. |
| Links from a base to its successors | Not built. Chains that began at different versions never merge, and an old base keeps all later ones alive. |
| A direct-mapped cache by the hash of the bytes, behind `ClientOptions::frame_parser` | Chosen. It also skips protobuf's parser for whole versions, and holds the record's digest. |

The price is that the bots no longer run `DifferenceDecoder` itself. Both decoders share `BaseTable` and `DifferenceBase`, and a property test and a fuzzer compare them. The fuzzer found one
disagreement, for a cargo change of a base without attributes, which no node sends.

## Each change's gain

One checked worker with 3,750 bots, 500 of them in a storm with 250 traders, and 280,000 deliveries a second. The builds ran side by side on a 32-core machine with a load average of 33 to 37.
The figures are milliseconds per second in the named rows of a profile. Totals differ by up to 10% between CPUs, so only the first change shows in them for certain.

| change | rows | before | after |
|---|---|---|---|
| Shared decoding | all | 590 | 468 |
| A repeated version is recorded as a reference to its first copy | zstd | 36 and 45 | 24 |
| | appending digests | 14 | about 8 |
| The radix heap, and timer tasks of two words | adding and removing timers | 18 | about 11 |
| Prefetching a bot's connection, request and acknowledgement header | `send_frame`, the reply's and the timer's tasks, `sample_traffic`, `MeteredConnection::send`, `prefetch_state` | 28 | about 16 |
| The view's entries are prefetched six ahead, not all at first | `measure_update`, `measure_versions` | 11 and 13 | 7 |
| Scanning a view without a second look-up | `rank_moving_vessels` | 9 and 10 | 6 |
| All but the first together | all | 479 | 425 |

- In one set of runs, the worker with the timers and prefetching took 650 against 468, with 260 in the kernel instead of 117. It ran on the CPU that takes all of this machine's disk interrupts.
  At full size those cost that CPU's worker 5%.
- Two further sets ran at a load average of 57 to 73. The servers degraded the views by different amounts, so those sets compare nothing.
- Alone, a timer's cycle with 20,000 timers and a cache that other work evicts takes 229 to 246 ns instead of 285 to 479. With 8 or 300 timers it takes **about 30 ns more**, and with 20,000 warm ones 4 to 17 more.
- A reused HMAC context takes 0.52 µs instead of 1.5. A login of the bots needs about 25, and libcrypto's share of it fell from 115 to 99 µs, in a pair whose totals differed by 8%.
- Equal parts of every cohort replace blocks of 64, which gave a worker 448 or 512 of a storm's bots. After the storm, the busiest worker was 15% above the mean in one profile on Intel, and is 4 to 14% above it now, on AMD. That shows no certain gain.

Not kept: a zstd window of 32 or 128 KiB was no faster on a recorded stream, and made it 9 to 12% larger. We did not build TLS resumption; all of libcrypto is a fifth of a bot's login.

## Full size, at f70b88f3

One run each on a quiet 32-core AMD EPYC machine, with 21 CPUs for the server and 11 for the bots, without profile guidance. Both were recorded. The aim was 7.5 cores and no worker above 0.8.

| run | bots' cores | busiest worker | longest lag |
|---|---|---|---|
| `combined_machine_loss`, shortened to 60 s and stopped before its check; before the storm | 5.7 to 6.1 | 0.61 | 35 ms |
| the 5 s with the storm and the kill | **8.4** | **0.84** | 41 ms |
| the next 20 s | **7.2 to 8.4** | 0.80 | 96 ms |
| `station_crowd` with a UDP socket per bot, once all had arrived | **8.2 to 8.7** | **0.84** | 97 ms |

The lags are those of the seconds with late waits. Earlier runs, on other hosts, saturated at 10.4 to 10.7 cores. **The aim is missed by about a core.** The profile is flat: the kernel is 34 to 41%,
and no function is over 4%.

`station_crowd` was accepted for the first time, with no violation in 295 million deliveries and no degraded view. The server took 11.5 cores, its busiest gateway loop was at 66%, and an arrival received
36,738 bytes a second. **Bystanders missed four waits:** the p99 of `update_ack` was 61 ms, of `update_delivery` 117, of `chat` 104 and of `replay` 102. In each late second the bots' longest lag was
10 to 97 ms, and it rose with the late share, so the run does not show that the server is at fault.

## Slices

A worker ran its timers only after all ready sockets. We presume that an event at the station makes many of its 1,090 crowd members ready at once. It now handles 32 sockets per iteration, so scheduled sends and
shared UDP sockets come in between. A backlog that lasts 50 ms is handled whole, so that a saturated worker still shows as lag, and its run is rejected.

Pairs of runs side by side, each one worker with 1,080 of a crowd, 495 traders, 1,575 others and shared UDP sockets, on the busy machine. These are all the runs; the first row had degraded views.

| load average | bystanders' `update_ack` p99, ms: whole, in slices | the bots' p99 lag, ms: whole, in slices |
|---|---|---|
| 62, two pairs | 303 and 168; 104 and 143 | 102 and 58; 44 and 53 |
| 57 | 78; 62 | 36; 32 |
| 51 | 41; 30 | 17; 7 |

The CPU time was equal. **This has not run at full size.** The next run of `station_crowd` should also pass `--bots-per-udp-socket 1024`: with a socket per bot, acknowledgements queue behind
the crowd's frames, and [the bots take more CPU](bot-sockets.md#shared-sockets).
