# Four scenarios with profile guidance

Commit aac07318 and the release, 3f07c25, both from `make build`, under the bots of aac07318, on a 32-core AMD EPYC virtual machine that ran nothing else. The two builds ran
side by side, so their training runs may have shared CPUs. These are all the runs, in their order. `tools/drills/scale_gateways.py` was to follow, and was skipped for lack of time.

The descriptor limit forces [two or three node processes per machine](../decisions/event-loops-per-node.md#the-descriptor-limit). Steal is the CPU time that the host withheld in the worst 30 s window.

| run | server | server + bot CPUs | bots per UDP socket | cores | GiB | bytes per player and second | waits missed | degraded | bots' cores | bots' p99 lag, ms | steal, cores |
|---|---|---|---|---|---|---|---|---|---|---|---|
| `combined_machine_loss`, checked, **rejected** | aac07318 | 21 + 11 | 1,024 | 12.19 | 15.6 | 2,010 | **9** | 0.66% | 8.71 | **1,311** | 1.01 |
| `steady` | 3f07c25 | 16 + 16 | 1 | 9.21 | 9.6 | 831 | 0 | 0% | 7.61 | 2.4 | 0.01 |
| `steady` | aac07318 | 16 + 16 | 1 | 8.66 | 9.1 | 814 | 0 | 0% | 7.37 | 1.3 | 0.02 |
| `steady` | 3f07c25 | 16 + 16 | 1 | 9.38 | 9.7 | 814 | 0 | 0% | 7.76 | 2.1 | 0.01 |
| `steady` | aac07318 | 16 + 16 | 1 | 8.40 | 9.3 | 802 | 0 | 0% | 7.09 | 1.2 | 0.01 |
| `steady` | 3f07c25 | 16 + 16 | 1 | 9.67 | 9.6 | 823 | 0 | 0% | 7.84 | 2.4 | 0.01 |
| `steady` | aac07318 | 16 + 16 | 1 | 8.19 | 9.4 | 828 | 0 | 0% | 6.99 | 1.2 | 0.01 |
| `realistic` | aac07318 | 16 + 16 | 1 | 12.65 | 11.6 | 1,486 | **3** | **0.48%** | 9.41 | 1.3 | 0.02 |
| `mass_login` | aac07318 | 21 + 11 | 1,024 | 9.69 | 14.7 | 653 | **9** | 0.02% | 5.96 | 5.8 | 0.55 |

Only the first run was checked. `steady` ran for 30 s, the release with `--nodes 16 --share-cpus`, and `realistic` for 60 s. Shared UDP sockets also lower the server's measured CPU on loopback.

| median / worst window's p99, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| limit | 25 | 100 | 250 | 100 | 100 | 500 | 100 | 1,000 | 2,000 |
| `steady`, aac07318, first | 7.6 / 16.9 | 65 / 88 | 57 / 98 | 7.2 / 34 | 34 / 54 | 96 / 426 | 53 / 82 | 369 / 803 | 65 / 121 |
| second | 7.6 / 15.6 | 65 / 88 | 57 / 94 | 7.2 / 30 | 34 / 53 | 96 / 426 | 53 / 82 | 369 / 803 | 63 / 115 |
| third | 7.4 / 16.1 | 63 / 88 | 56 / 96 | 7.2 / 33 | 34 / 55 | 94 / 418 | 53 / 82 | 377 / 803 | 65 / 121 |
| `steady`, 3f07c25, first | 12.0 / 21.0 | 68 / 90 | 70 / 106 | 10.2 / 44 | 43 / 66 | 96 / 426 | 52 / 84 | 385 / 819 | 90 / 143 |
| second | 12.3 / 23.0 | 68 / 94 | 70 / 106 | 10.8 / 41 | 43 / 63 | 96 / 426 | 52 / 84 | 385 / 819 | 92 / 147 |
| third | 12.3 / 22.5 | 68 / 92 | 70 / 106 | 10.5 / 43 | 43 / 62 | 98 / 426 | 53 / 84 | 385 / 819 | 94 / 147 |
| `realistic` | 7.4 / 20.0 | 60 / **135** | 57 / 111 | 6.9 / 52 | 41 / **109** | 96 / 451 | 51 / **119** | 311 / 819 | 76 / 164 |
| `combined_machine_loss` | 12.3 / **3,211** | 82 / **2,687** | 78 / **836** | 17.9 / **242** | 46 / **250** | 131 / **541** | 76 / **639** | 393 / **4,719** | 115 / **3,277** |
| `mass_login` | 11.5 / **infinite** | 82 / **infinite** | 9,175 / **36,700** | 8.4 / **infinite** | 47 / **44,040** | 254 / **45,089** | 78 / **infinite** | 1,507 / **infinite** | 11,534 / **57,672** |

In the tables of threads, computing is user time, and sending is part of the kernel's. Runnable threads wait for a CPU, and idle ones for work; idle is the remainder of the rounded shares.

## `steady`

**The three pairs give 0.94, 0.90 and 0.85 of the release's CPU, against a target of 0.7.** The medians differ by 0.98 cores, and each commit's runs by under 0.5. Part of the spread
is compaction, which took 0.17 to 0.30 cores here and 0.23 to 0.52 in the release; without it the ratios are 0.94, 0.90 and 0.88. The `update_ack` p99 is about 1 ms worse than
[at 09b285f4](loop-layout.md), on another host.

The [limit](time-accounting.md#steady) is about 3.0 cores, mostly estimated. The runs took 2.9, 2.8 and 2.7 times that. The table is the worst one, which sent 404,000 frames a second.

| threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 6 | 3.23 | 28% | 26% | 0% | 2% | 44% | 56, 57, 57% |
| gateway loops of data nodes | 4 | 2.13 | 24% | 29% | 0% | 3% | 44% | 54, 57, 57% |
| main loops of data nodes | 3 | 1.21 | 31% | 9% | 0% | 8% | 52% | 48, 50, 50% |
| scene loops | 3 | 0.77 | 24% | 2% | 0% | 5% | 69% | 29, 34, 34% |
| `store` | 3 | 0.47 | 15% | 1% | 0% | 10% | 74% | 27, 27, 27% |
| relays | 3 | 0.24 | 4% | 4% | 0% | 13% | 79% | 21, 22, 22% |
| compaction | 3 | 0.21 | 6% | 1% | 0% | 5% | 88% | 12, 14, 14% |
| `read` | 7 | 0.19 | 3% | 0% | 0% | 2% | 95% | 4, 5, 5% |
| `log` | 3 | 0.16 | 2% | 3% | 11% | 3% | 81% | 19, 20, 20% |

No node is an outlier, so there is no long tail among nodes. The cost is work: the gateway loops take 5.1 to 5.4 cores, against the release's 6.2 to 6.3, and that alone is 1.7 times the limit.

**The split between computing and kernel is unreliable for these loops.** The three runs gave 28/26, 21/31 and 40/12% for the first row, with nearly the same sum. The kernel samples that split at its
timer tick, which may alias with the loops' [2 ms period](../decisions/gateway-ticks.md); we did not verify this.

## `combined_machine_loss`

65,520 players. The storm starts at 100 s, and a machine is down from 102 to 122 s. The checker found **no violation** in 369 million deliveries.

**The benchmark rejected the run, because the bots could not offer the load:** their p99 lag was 1.3 s against a limit of 100 ms. The longest write gap was **7.5 s**, after the machine's return;
the report does not give the kill's own. The longest view gap was **5.6 s**, and 2.9 s after the return. The kill cost 22,328 connections.

| window from, s | server cores | bots' cores | steal | busiest gateway, main, scene loop | p99, ms: `update_ack` | `update_delivery` | `landing` | bots' longest lag in a late second, ms |
|---|---|---|---|---|---|---|---|---|
| 0 | 9.3 | 6.6 | 0.04 | under 50, 52, under 50% | 15.9 | 88 | none | 27 |
| 30 | 9.9 | 6.9 | 0.09 | under 50, 58, under 50% | 16.9 | 88 | 98 | 8 |
| 60 | 10.3 | 7.0 | 1.01 | under 50, 57, under 50% | 21.0 | 90 | 100 | 70 |
| 90 | 11.0 | 8.7 | 0.04 | 69, 60, 50% | **129** | **492** | **360** | 981 |
| 120 | 14.1 | 10.4 | 0.09 | 86, 71, 60% | **721** | **655** | **279** | 2,213 |
| 150 | 15.6 | 10.5 | 0.00 | 86, 68, 70% | **3,146** | **2,687** | **369** | 7,414 |
| 180 | 15.1 | 10.7 | 0.02 | 84, 63, 72% | **3,211** | **2,687** | **836** | 6,927 |

Views were degraded for 3.1% of the time from 90 to 120 s, 1.0% from then to 180 s, and not otherwise.

| threads, whole run | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 12 | 5.89 | 30% | 21% | 0% | 4% | 45% | 59, 64, 64% |
| main loops of data nodes | 3 | 1.50 | 37% | 14% | 0% | 8% | 41% | 60, 61, 61% |
| gateway loops of data nodes | 3 | 1.46 | 30% | 21% | 0% | 4% | 45% | 61, 63, 63% |
| scene loops | 3 | 1.09 | 36% | 2% | 0% | 7% | 55% | 45, 45, 45% |
| `store` | 3 | 0.59 | 19% | 1% | 0% | 14% | 66% | 35, 36, 36% |
| relays | 6 | 0.50 | 4% | 5% | 0% | 15% | 76% | 23, 24, 24% |
| `read` | 9 | 0.43 | 5% | 0% | 0% | 3% | 92% | 5, 15, 15% |
| compaction | 3 | 0.27 | 8% | 2% | 1% | 8% | 81% | 17, 20, 20% |
| `log` | 3 | 0.16 | 2% | 4% | 12% | 4% | 78% | 22, 22, 22% |

The last were last for two reasons:

- **From 104 to 110 s, the server.** The bots lagged by at most 26 ms, yet up to 60% of a second's acknowledgements and all its landings were late. After the fault's allowance had ended at 107 s,
  up to 57% of the landings and 27% of the deliveries still were.
- **From 120 s on, mostly the bots.** They took 10.4 to 10.7 of their 11 CPUs, and their longest lag, 7.4 s, nearly equals the longest write gap. The busiest gateway loops were at 86%, so
  the run does not show that the server would meet the waits under bots that keep up. [An unchecked run](machine-loss.md) on another machine came much closer.

### An earlier checked run

This run found the cause of the collapse that [loop-layout](loop-layout.md#combined_machine_loss) left untraced. It had commit 2bdbccee without profile guidance, one UDP socket per bot, and an AMD host
that withheld 0.4 cores. There was no violation. The server took 14.1 cores and 15.3 GiB, the write gap was **31.5 s** and the view gap **7.8 s**, nine waits were missed, and 4% of the view time was degraded.
The bots took 8.5 cores before the storm and 10.5 to 10.9 of their 11 from 150 s on, and their lag grew steadily to 24 s.

## `realistic`

All 60,000 players logged in, after an import of 182 s and a ramp of 93 s, whose last 3,600 logins took about 35 s. `definition` was met, at 8.4 / 147 ms. The bytes are within the target of 1,800,
which does not count, because views were degraded.

| window from, s | cores | busiest gateway loop | p99, ms: `update_ack` | `update_delivery` | `chat` | `replay` |
|---|---|---|---|---|---|---|
| 0 | 12.2 | 91% | 17.4 | **109** | 80 | **100.4** |
| 30 | 13.1 | 93% | 20.0 | **135** | **109** | **119** |

| threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 6 | 5.07 | 43% | 42% | 0% | 3% | 12% | 89, 90, 90% |
| gateway loops of data nodes | 4 | 3.31 | 40% | 43% | 0% | 3% | 14% | 87, 87, 87% |
| main loops of data nodes | 3 | 1.29 | 26% | 17% | 0% | 10% | 47% | 54, 55, 55% |
| scene loops | 3 | 1.05 | 32% | 3% | 0% | 11% | 54% | 44, 51, 51% |
| `read` | 7 | 0.59 | 7% | 1% | 0% | 10% | 82% | 17, 19, 19% |
| `store` | 3 | 0.48 | 15% | 1% | 0% | 14% | 70% | 31, 31, 31% |
| compaction | 3 | 0.34 | 10% | 2% | 1% | 11% | 76% | 25, 30, 30% |
| relays | 3 | 0.29 | 2% | 7% | 0% | 13% | 78% | 22, 23, 23% |
| `log` | 3 | 0.14 | 2% | 2% | 11% | 3% | 82% | 18, 19, 19% |

The last were last because all ten gateway loops were nearly saturated, while over 3 of the 16 CPUs idled. Up to 11% of a second's deliveries were late, also while the bots lagged by about 10 ms.
The second window was worse than the first, so a longer run may be worse again.

## `mass_login`

All nodes are killed at 10 s and restart at 40 s. The longest view gap was 65.4 s, so **views were complete 35 s after the restart**, against a target of 45 s and a goal of 15.
The longest write gap was 90.2 s, which is **60 s beyond the outage**; we did not trace it. The bots received 2.7 million `INVALID_STAMP`, 1.5 million `UNAVAILABLE` and 54,000 `OUTCOME_UNKNOWN`.

| seconds after the restart | server cores | updates/s | deliveries/s | late landings in a second, at most |
|---|---|---|---|---|
| 0 to 20 | 18.2 to 19.5 | 50,000 to 145,000 | 3,000 to 64,000 | 100% |
| 20 to 25 | 18.2 | 98,000 | 126,000 | 100% |
| 25 to 30 | 17.1 | 99,000 | 420,000 | 100% |
| 30 to 35 | 12.7 | 105,000 | 742,000 | 98% |
| 35 to 40 | 9.9 | 108,000 | 642,000 | 73% |
| 40 to 45 | 10.7 | 109,000 | 641,000 | under 2% |

The phase from 45 s after the restart still missed one wait; the summary does not name it. From 50 s after it, every p99 was within its limit (`update_ack` 13 ms, `landing` 98 ms).

The last were last because the server had too much work: it took 17 to 19.5 of its 21 CPUs for 30 s, while the bots' p99 lag was 8 ms. In the first 20 s, the busiest gateway loop was at 93%, `maintenance` at 93%,
`read` at 86%, the main loop at 83% and the scene loop at 82%.
