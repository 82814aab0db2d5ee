# The most players on 16 CPUs

Commit 2cb4574b and the release, 3f07c25, both from `make build`, under the bots of 2cb4574b, on a 32-core AMD EPYC virtual machine that ran nothing else. The two builds ran
side by side, so their training runs may have shared CPUs. Each run is `steady --duration 30 --no-check --bots-per-udp-socket 1 --server-cpus 0-15 --bot-cpus 16-31` at one `--scale`, the
release with `--nodes 16 --share-cpus`. The versions alternated, and each bisected by its own results, on a grid of 3,000 players. [performance.md](../../docs/performance.md#players-per-core) has the plot.

These are all the runs, in their order. **None was checked, and none was repeated.** In each, all bots logged in and no view was degraded.

| run | server | players | nodes | cores | GiB | bytes per player and second | login ramp, s | waits missed | bots' cores | bots' p99 lag, ms | steal, cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 2cb4574b | 78,000 | 9 | 10.45 | 13.6 | 783 | 123 | **1** | 8.73 | 1.5 | 0.006 |
| 2 | 3f07c25 | 63,000 | 16 | 9.85 | 11.0 | 813 | 53 | 0 | 8.03 | 2.1 | 0.012 |
| 3 | 2cb4574b | 66,000 | 6 | 9.21 | 10.6 | 820 | 48 | 0 | 7.46 | 1.2 | 0.008 |
| 4 | 3f07c25 | 72,000 | 16 | 11.03 | 11.7 | 830 | 56 | **1** | 8.78 | 2.4 | 0.008 |
| 5 | 2cb4574b | 72,000 | 9 | 9.06 | 12.2 | 797 | 85 | 0 | 7.56 | 1.2 | 0.004 |
| 6 | 3f07c25 | 66,000 | 16 | 9.84 | 10.6 | 830 | 52 | 0 | 7.85 | 2.0 | 0.006 |
| 7 | 2cb4574b | 75,000 | 9 | 9.33 | 12.4 | **860** | 76 | 0 | 7.98 | 1.4 | 0.004 |

| p99, ms | players | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|---|
| limit | | 25 | 100 | 250 | 100 | 100 | 500 | 100 | 1,000 | 2,000 |
| 2cb4574b | 66,000 | 14.1 | 88 | 92 | 17 | 53 | 426 | 82 | 803 | 119 |
| 2cb4574b | 72,000 | 12.8 | 90 | 94 | 18 | 56 | 426 | 84 | 803 | 148 |
| 2cb4574b | 75,000 | 13.3 | 94 | 94 | 22 | 60 | 426 | 88 | 803 | 184 |
| 2cb4574b | 78,000 | 15.6 | **104** | 96 | 19 | 74 | 434 | 98 | 803 | 1,147 |
| 3f07c25 | 63,000 | 23.0 | 92 | 109 | 34 | 66 | 426 | 86 | 819 | 148 |
| 3f07c25 | 66,000 | 23.0 | 94 | 109 | 33 | 65 | 426 | 84 | 819 | 148 |
| 3f07c25 | 72,000 | **25.1** | 96 | 109 | 35 | 70 | 426 | 86 | 819 | 152 |

**2cb4574b met every wait with 75,000 players, and the release with 66,000.** That is 1.14 times as many, but the true ratio may be much nearer to 1. The release did not run with 69,000 or above 72,000.
Its one miss is in the histogram bucket that contains the limit, so the exact p99 may be under 25 ms, and its loops had spare time. Run 1 was also the first on a fresh machine, which
[tends to be worse](players-per-core.md#reaching-full-size): it took 12% more CPU than run 7 for 4% more players, and the bots took 9% more.

At equal load, 2cb4574b took 0.94 of the release's CPU with 66,000 players, and 0.82 with 72,000. Both miss the target of 0.7. Run 7 exceeds the target of 850 bytes, which is set for 60,000 players.

## What saturates

Cells are cores, and then the mean and the highest share of time that one thread was busy.

| 2cb4574b | 66,000 | 72,000 | 75,000 | 78,000 |
|---|---|---|---|---|
| gateway loops of gateway-only nodes (6, then 3) | 3.39; 60, 62% | 2.15; 74, 77% | 2.18; 76, 79% | 2.34; 82, 88% |
| gateway loops of data nodes (4, then 1) | 2.20; 58, 62% | 0.77; 78% | 0.78; 79% | 0.86; 88% |
| main threads of gateway-only nodes (3 relays, then 2 relays and 4 nodes of one loop) | 0.27; 17, 17% | 3.04; 53, 77% | 3.15; 55, 77% | 3.52; 61, 86% |
| main loops of data nodes (3) | 1.24; 50, 51% | 1.19; 46, 52% | 1.24; 48, 54% | 1.39; 55, 60% |
| scene loops (3) | 0.79; 32, 33% | 0.89; 34, 43% | 0.91; 35, 42% | 1.04; 41, 50% |
| `store` (3) | 0.41; 15, 16% | 0.40; 15, 15% | 0.44; 16, 17% | 0.51; 19, 19% |
| compaction (3) | 0.52; 18, 26% | 0.21; 8, 12% | 0.22; 8, 14% | 0.23; 9, 14% |

| 3f07c25 | 63,000 | 66,000 | 72,000 |
|---|---|---|---|
| loops of gateway-only nodes (12) | 6.70; 58, 61% | 6.60; 57, 59% | 7.42; 66, 69% |
| loops of data nodes (4) | 2.23; 62, 63% | 2.22; 61, 62% | 2.55; 68, 69% |
| `store` (4) | 0.45; 20, 21% | 0.45; 20, 22% | 0.50; 23, 24% |
| compaction (4) | 0.16; 8, 13% | 0.28; 14, 18% | 0.21; 12, 17% |

**The loops that serve players limit 2cb4574b, while 5.5 of the 16 CPUs idle.** The layout contributes. Above 68,000 players, the limit of 20,000 descriptors forces three nodes on each machine. The two machines of five CPUs then
have fewer than two CPUs per node, so `divide_loops` gives them no gateway loops, and 8 loops serve the players instead of 10. The busiest are above the 75% at which admission control can begin, which probably explains the longer
login ramps. Ten loops were not run at these sizes, and neither was one node per machine.

The eight loops and their relays took 81 to 86 µs per player and second, and the ten 89. That and the compaction in run 3 are why 72,000 players took less CPU than 66,000.

**Latency limits the release, before any loop saturates.** Its median `update_ack` is 12.3 to 13.1 ms, against 7.2 to 7.7, so its p99 is within 2 ms of the limit at every size.

## Commit 01656a6e

This commit keeps ten gateway loops on nine nodes. The plan was to bisect it from 87,000 players, and the release from 75,000, with the options above and a timeout of 150 s for each login ramp. The runs followed
[those of 60,000](steady-cost.md#commit-01656a6e) on the same machine. **The host withheld CPU time during all of them, and none met its waits, so they give no capacity.** None was checked or repeated, and no time remained for another machine.
The mean is the time that the virtual CPUs waited for the host, divided by the whole run's duration.

| run | server | players | mean cores withheld | login ramp | cores | GiB | bots' cores |
|---|---|---|---|---|---|---|---|
| 1 | 01656a6e | 87,000 | 3.2 | **timeout**; 64,000 to 64,300 online for the last 30 s | 10.8 to 11.4 | 13.8 | 8.8 |
| 2 | 3f07c25 | 75,000 | 1.5 | 110 s | 13.45 | 12.7 | 10.26 |
| 3 | 01656a6e | 81,000 | 2.0 | **ended by the benchmark as stalled**; 71,200 to 71,400 online | 11.5 to 12.2 | 13.2 | 9.6 |
| 4 | 3f07c25 | 69,000 | 1.0 | 95 s | 11.29 | 11.1 | 8.96 |
| 5 | 01656a6e | 75,000 | 1.5 | **timeout**; 72,400 online for the last 30 s | 11.7 to 12.6 | 13.1 | 10.0 |

The figures of runs 1, 3 and 5 are from the ramp's last progress lines. Those runs never reached the measurement, so they have no waits and no time by thread.

| p99, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` | degraded | bytes | bots' lag | steal in the window, cores | busiest loop |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| run 2 | **238** | **508** | **1,147** | **225** | **385** | **623** | **410** | **2,163** | **over 1% failed** | 1.8% | 802 | 48 | 4.79 | 87% |
| run 4 | **96** | **193** | **393** | 92 | **217** | 442 | **156** | 819 | 434 | 0.001% | 784 | 6.1 | 1.41 | 73% |

A constant number of players online is what [admission control](../../docs/performance.md#overload) produces at a pressure of 1 to 2, and late timers raise the pressure. That is the probable cause; the refusals and the pressure were not recorded.
The more the host withheld, the fewer players got in.

**A regression since 2cb4574b is not excluded.** With the same mean steal, the release admitted all 75,000 players, and 01656a6e did not, although most of the release's steal may have come after its ramp. And 01656a6e took about 12 cores for 72,400
players and the pending logins, where 2cb4574b took 9.06 for 72,000 on a quiet host. The bots also took a third more than there. The next step is one run of 75,000 on a quiet host.

The plot keeps the runs of the undisturbed host, because 01656a6e has no waits to plot above 60,000.

## The last code on an Intel host

The stalled logins did not exclude a regression, so 56e2b094 ran once with 84,000 players on an undisturbed 32-core Intel machine, with the same options. **All logged in, and every wait was met,** with no degraded view.
It took 9.27 cores, 13.2 GiB and 833 bytes per player and second. The p99 was 15.6 ms for `update_ack`, 88 for `update_delivery` and 100 for `landing`. The gateway loops were at most 62% busy, the main loops 46% and the scene loops 38%.
That host is the fastest of ours, and the release did not run beside it, so this gives no ratio.

Giving three nodes on five CPUs their gateway loops had a side effect that we noticed only afterwards: at 60,000 players on 16 CPUs, the benchmark now starts nine nodes instead of six. The two layouts were not compared.
