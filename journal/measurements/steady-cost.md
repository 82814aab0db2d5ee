# The cost of `steady` against the release

Commit dcfae586 and the release, 3f07c25, both from `make build`, under the bots of dcfae586, on a 32-core AMD EPYC virtual machine that ran nothing else. The two builds ran
side by side, so their training runs may have shared CPUs. These are all the runs, in their order. **None was checked.**

Each had 60,000 players, `--server-cpus 0-15 --bot-cpus 16-31` and one UDP socket per bot. `steady` ran for 30 s, the release with `--nodes 16 --share-cpus`, and `realistic` for 60 s.
Steal is the CPU time that the host withheld in the worst 30 s window.

| run | server | cores | GiB | bytes per player and second | thousand frames/s | waits missed | degraded | bots' cores | bots' p99 lag, ms | steal, cores |
|---|---|---|---|---|---|---|---|---|---|---|
| 1, `steady` | 3f07c25 | 10.51 | 9.7 | 808 | 443 | **5** | 0.0013% | 8.14 | 9.7 | **3.40** |
| 2, `steady` | dcfae586 | 8.94 | 9.6 | 812 | 404 | 0 | 0% | 7.47 | 1.2 | 0.11 |
| 3, `steady` | 3f07c25 | 11.33 | 10.1 | 874 | 444 | **2** | 0% | 8.95 | 3.2 | **2.66** |
| 4, `steady` | dcfae586 | 9.92 | 10.0 | 847 | 408 | **1** | 0% | 7.98 | 2.2 | **1.53** |
| 5, `steady` | 3f07c25 | 9.94 | 9.6 | 830 | 438 | 0 | 0% | 7.77 | 2.0 | 0.13 |
| 6, `steady` | dcfae586 | 8.64 | 9.6 | 809 | 404 | 0 | 0% | 7.14 | 1.1 | 0.04 |
| 7, `realistic` | dcfae586 | 12.38 | 11.8 | 1,483 | 426 | **1** | **0.14%** | 9.46 | 1.0 | 0.17 |

| median / worst window's p99, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| limit | 25 | 100 | 250 | 100 | 100 | 500 | 100 | 1,000 | 2,000 |
| 1, 3f07c25 | 15.4 / **96** | 80 / **184** | 78 / 250 | 14.1 / **102** | 49 / **197** | 113 / 467 | 60 / **139** | 393 / 819 | 115 / 410 |
| 2, dcfae586 | 7.4 / 14.1 | 63 / 88 | 56 / 96 | 7.2 / 35 | 34 / 59 | 96 / 426 | 53 / 84 | 377 / 803 | 62 / 135 |
| 3, 3f07c25 | 15.4 / **33** | 72 / **just over 100** | 74 / 127 | 13.8 / 62 | 49 / 94 | 102 / 434 | 54 / 90 | 385 / 819 | 100 / 176 |
| 4, dcfae586 | 8.7 / **26.1** | 66 / 94 | 59 / 104 | 7.9 / 45 | 37 / 76 | 100 / 426 | 53 / 86 | 377 / 803 | 72 / 156 |
| 5, 3f07c25 | 12.5 / 23.6 | 68 / 92 | 70 / 111 | 11.0 / 44 | 43 / 68 | 94 / 426 | 52 / 84 | 385 / 819 | 92 / 147 |
| 6, dcfae586 | 7.6 / 17.9 | 65 / 88 | 57 / 100 | 7.3 / 37 | 35 / 86 | 96 / 426 | 53 / 82 | 377 / 803 | 66 / 147 |
| 7, `realistic` | 7.6 / 20.0 | 60 / **104** | 57 / 109 | 6.9 / 48 | 40 / 78 | 92 / 434 | 51 / 96 | 319 / 803 | 74 / 143 |

## `steady`

**The three pairs give 0.85, 0.88 and 0.87 of the release's CPU, so the target of 0.7 is missed.** Only the third pair was undisturbed. In the other two the host withheld more from
the release than from dcfae586, which probably favors dcfae586. The target also requires every wait, and an `update_ack` p99 of at most 20 ms: runs 2 and 6 meet both, and **run 4 meets neither.**
All three are within the target of 850 bytes, run 4 by 3.

[Commit aac07318](optimized-builds.md#steady) gave 0.94, 0.90 and 0.85 on another host, where the release took 9.2 to 9.7 cores. The new ratios lie inside that range, so **these runs do not establish a gain since then.**

### Where the time goes

The [limit](time-accounting.md#steady) is about 3.0 cores, mostly estimated. The runs took 3.0, 3.3 and 2.9 times that. The shares are from run 6, the undisturbed pair's. Computing is user time, and sending is part
of the kernel's; [that split is unreliable](optimized-builds.md#steady) for the gateway loops. Runnable threads wait for a CPU, and idle ones for work.

| threads | count | cores in runs 2, 4, 6 | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 6 | 3.37, 3.63, 3.22 | 25% | 29% | 0% | 2% | 44% | 56, 58, 58% |
| gateway loops of data nodes | 4 | 2.19, 2.35, 2.07 | 22% | 30% | 0% | 3% | 45% | 54, 56, 56% |
| main loops of data nodes | 3 | 1.24, 1.41, 1.21 | 30% | 11% | 0% | 7% | 52% | 48, 49, 49% |
| scene loops | 3 | 0.78, 0.86, 0.74 | 23% | 2% | 0% | 4% | 72% | 27, 32, 32% |
| `store` | 3 | 0.41, 0.46, 0.44 | 14% | 1% | 0% | 9% | 76% | 25, 25, 25% |
| compaction | 3 | 0.30, 0.52, 0.32 | 9% | 1% | 1% | 7% | 82% | 25, 25, 25% |
| relays | 3 | 0.28, 0.29, 0.27 | 4% | 5% | 0% | 7% | 84% | 16, 17, 17% |
| `log` | 3 | 0.16, 0.17, 0.17 | 1% | 4% | 12% | 3% | 79% | 20, 23, 23% |
| `read` | 7 | 0.15, 0.17, 0.14 | 2% | 0% | 0% | 3% | 95% | 5, 5, 5% |

No node is an outlier in run 6, so there is no long tail among nodes. The cost is work:

| third pair, cores | 3f07c25 | dcfae586 | ratio | limit | times the limit |
|---|---|---|---|---|---|
| gateway loops | 6.44 | 5.29 | 0.82 | 2.15 | 2.5 |
| all other threads | 3.50 | 3.35 | 0.96 | 0.85 | 3.9 |
| all | 9.94 | 8.64 | 0.87 | 3.0 | 2.9 |

The [recount for the gateway loops](../decisions/frame-transport.md#the-limit-recounted) gives 2.3 cores, of which 1.55 are sends. They take 2.3 times that here, but it was counted on an Intel machine, where they took 4.3 cores.
The target is 6.96 cores in this pair, which is 1.68 fewer: a third of the gateway loops, or half of all other threads.

## `realistic`

The import took 165 s and the ramp 79 s. Only `update_delivery` was missed; aac07318 [also missed](optimized-builds.md#realistic) `chat` and `replay`, in one run on another host. `definition` was met, at 8.2 / 111 ms.
The bytes are within the target of 1,800, which does not count, because views were degraded. The two windows took 12.5 and 12.3 cores.

| threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 6 | 5.09 | 41% | 44% | 0% | 2% | 13% | 88, 89, 89% |
| gateway loops of data nodes | 4 | 3.20 | 35% | 45% | 0% | 2% | 18% | 83, 86, 86% |
| main loops of data nodes | 3 | 1.34 | 34% | 10% | 0% | 10% | 45% | 54, 56, 56% |
| scene loops | 3 | 1.07 | 33% | 2% | 0% | 10% | 55% | 43, 50, 50% |
| `read` | 7 | 0.52 | 6% | 1% | 0% | 14% | 78% | 20, 23, 23% |
| `store` | 3 | 0.45 | 14% | 1% | 0% | 13% | 72% | 28, 28, 28% |
| relays | 3 | 0.32 | 5% | 6% | 0% | 10% | 79% | 21, 22, 22% |
| compaction | 3 | 0.18 | 5% | 1% | 0% | 7% | 87% | 13, 15, 15% |
| `log` | 3 | 0.15 | 2% | 3% | 11% | 3% | 81% | 19, 20, 20% |

The gateway loops were nearly saturated, while over 3 of the 16 CPUs idled.

## Commit 01656a6e

The same method and options, with unbound loops on nine nodes, under the bots of 01656a6e, on another 32-core AMD EPYC virtual machine. The two builds took 647 s side by side. These are all the runs of
this size, in their order. **None was checked, and none was repeated.** The host was quiet for four runs, and then withheld CPU time for 25 minutes, which also covered [the larger runs](capacity.md#commit-01656a6e).
The last column is the time that the virtual CPUs waited for the host, divided by the whole run's duration.

| run | server | cores | GiB | bytes per player and second | thousand frames/s | waits missed | degraded | bots' cores | bots' p99 lag, ms | steal in the window, cores | mean cores withheld |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 3f07c25 | 9.49 | 9.7 | 819 | 436 | 0 | 0% | 7.57 | 2.3 | 0.01 | 0.01 |
| 2 | 01656a6e | 8.55 | 10.0 | 794 | 407 | 0 | 0% | 7.24 | 1.2 | 0.02 | 0.03 |
| 3 | 3f07c25 | 9.68 | 9.7 | 824 | 438 | 0 | 0% | 7.44 | 2.0 | 0.01 | 0.01 |
| 4 | 01656a6e | 8.36 | 9.9 | 809 | 407 | 0 | 0% | 7.00 | 1.1 | 0.02 | 0.01 |
| 5 | 3f07c25 | **no result** | | | | | | | | | **4.7** |
| 6 | 01656a6e | 9.26 | 10.1 | 794 | 407 | **5** | **0.009%** | 7.67 | 3.6 | **2.17** | **0.8** |

Run 5 reached my timeout of 150 s for the login ramp, with 58,477 players online, still rising, at about 12 cores. The other ramps took 48 to 52 s.

| median / p99, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| limit | 25 | 100 | 250 | 100 | 100 | 500 | 100 | 1,000 | 2,000 |
| 1, 3f07c25 | 12.3 / 23.0 | 68 / 92 | 70 / 109 | 10.5 / 43 | 43 / 65 | 94 / 426 | 53 / 86 | 385 / 819 | 90 / 147 |
| 2, 01656a6e | 9.0 / 14.8 | 66 / 88 | 62 / 100 | 8.4 / 24 | 35 / 54 | 96 / 426 | 53 / 82 | 377 / 819 | 76 / 131 |
| 3, 3f07c25 | 12.5 / 23.6 | 68 / 94 | 70 / 111 | 11.3 / 42 | 44 / 68 | 102 / 426 | 53 / 86 | 385 / 819 | 90 / 135 |
| 4, 01656a6e | 9.0 / 14.6 | 66 / 86 | 62 / 100 | 8.2 / 23 | 35 / 54 | 98 / 426 | 53 / 82 | 385 / 819 | 82 / 131 |
| 6, 01656a6e | 10.0 / **82** | 74 / **233** | 68 / **295** | 9.5 / 76 | 39 / **254** | 106 / 459 | 56 / **172** | 385 / 819 | 92 / 393 |

**The two complete pairs give 0.90 and 0.86 of the release's CPU, so the target of 0.7 is missed.** The undisturbed pair of dcfae586 gave 0.87, so **these runs show no gain since then.** That commit had bound loops,
which [cost less CPU](../decisions/loop-stalls.md#unbound-loops), and six nodes. Runs 2 and 4 meet the targets for `update_ack` and bytes, and **run 6 misses that for `update_ack`**, with degraded views.
The p99.9 of `update_ack` was 18 and 19 ms, against the release's 44 and 45. Its median rose from 7.5 to 9.0 ms since dcfae586, probably through [the pacing of main loops and relays](../decisions/relay-ticks.md).

### Where the time goes in 01656a6e

The runs took 2.9, 2.8 and 3.1 times the limit of 3.0 cores. The shares are from run 2, the more expensive of the undisturbed runs.

| threads | count | cores in runs 2, 4, 6 | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 7 | 3.76, 3.58, 4.03 | 27% | 27% | 0% | 3% | 43% | 58, 59, 59% |
| gateway loops of data nodes | 3 | 1.65, 1.57, 1.75 | 16% | 39% | 0% | 3% | 42% | 58, 59, 59% |
| main loops of data nodes | 3 | 1.15, 1.09, 1.22 | 28% | 10% | 0% | 6% | 56% | 44, 45, 45% |
| scene loops | 3 | 0.74, 0.70, 0.81 | 24% | 1% | 0% | 4% | 71% | 28, 31, 31% |
| `store` | 3 | 0.33, 0.32, 0.34 | 11% | 0% | 0% | 1% | 88% | 12, 12, 12% |
| relays | 6 | 0.29, 0.27, 0.34 | 2% | 2% | 0% | 3% | 93% | 8, 9, 9% |
| compaction | 3 | 0.25, 0.46, 0.37 | 7% | 1% | 0% | 0% | 92% | 8, 15, 15% |
| `log` | 3 | 0.17, 0.17, 0.17 | 1% | 5% | 11% | 3% | 80% | 20, 21, 21% |
| `read` | 7 | 0.15, 0.14, 0.16 | 2% | 0% | 0% | 3% | 95% | 5, 6, 6% |

No node is an outlier, so there is no long tail among nodes. The late requests of run 6 coincide with the host's steal, while no loop was more than 66% busy. The cost is work:

| cores in the first and second pair | 3f07c25 | 01656a6e | ratio | limit | times the limit |
|---|---|---|---|---|---|
| gateway loops | 6.36, 6.44 | 5.41, 5.15 | 0.85, 0.80 | 2.15 | 2.5, 2.4 |
| all other threads | 3.13, 3.24 | 3.14, 3.21 | 1.00, 0.99 | 0.85 | 3.7, 3.8 |
| all | 9.49, 9.68 | 8.55, 8.36 | 0.90, 0.86 | 3.0 | 2.9, 2.8 |

The whole gain is in the gateway loops. The target needs 1.9 and 1.6 cores fewer, which is about a third of those loops.
