# Where the time goes with several loops per node

Commit 09b285f4 and the release, 3f07c25, both from `make build`, under the bots of 09b285f4, on a quiet 32-core AMD EPYC virtual machine. The two builds ran
side by side, so their training runs may have shared CPUs. These are all the runs, in their order.

The descriptor limit of 20,000 forces [two or three node processes per machine](../decisions/event-loops-per-node.md#the-descriptor-limit). The bots use
loopback and do not verify certificates.

| run | server | server CPUs | cores | GiB | bytes per player and second | `update_ack`, worst window's p99 | waits missed | bots' p99 lag |
|---|---|---|---|---|---|---|---|---|
| `combined_machine_loss`, checked | 09b285f4 | 21 | 13.19 | 17.1 | 1,358 | **23.6 s** | **9** | **4,456 ms** |
| `realistic` | 09b285f4 | 16 | about 13.4 in the ramp | 11.8 | | | **no measurement** | |
| `steady` | 3f07c25 | 16 | 8.96 | 9.5 | 805 | 21.5 ms | 0 | 2.4 ms |
| `steady` | 09b285f4 | 16 | 9.85 | 9.6 | 819 | 14.8 ms | 0 | 1.6 ms |
| `steady` | 3f07c25 | 16 | 8.90 | 9.5 | 824 | 22.0 ms | 0 | 2.4 ms |
| `steady` | 09b285f4 | 16 | 9.66 | 9.6 | 823 | 15.1 ms | 0 | 1.4 ms |
| `steady` | 3f07c25 | 16 | 9.52 | 9.6 | 808 | 22.5 ms | 0 | 2.9 ms |

`steady` ran unchecked for 30 s, the release with `--nodes 16 --share-cpus`. The third run of 09b285f4 was skipped for lack of time, so there are two pairs, not three.
**The new layout takes 1.10 and 1.09 times the release's CPU, against a target of 0.7.** The release's own runs differ by 7%.

## `steady`

The [limit](time-accounting.md#steady) is about 3.0 cores: 1.8 to send 350,000 frames at 5.1 µs, 0.35 for receives and deliveries, 0.3 for 330,000 applies, 0.25 for queries
and matching, and 0.3 for the disk's work. All but the send and the apply are estimates. The runs took 3.2 and 3.3 times that. The table is the worse one, which sent
405,000 frames a second. Computing is user time; sending is part of the kernel's. Runnable threads wait for a CPU, and idle ones for work.

| threads | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 6 | 3.46 | 25% | 32% | 0% | 3% | 40% | 61, 61, 61% |
| gateway loops of data nodes | 4 | 2.28 | 27% | 30% | 0% | 3% | 40% | 59, 62, 62% |
| main loops of data nodes | 3 | 1.47 | 40% | 9% | 0% | 6% | 45% | 54, 57, 57% |
| scene loops | 3 | 1.11 | 34% | 3% | 0% | 5% | 58% | 40, 46, 46% |
| compaction | 3 | 0.48 | 14% | 2% | 0% | 15% | 68% | 24, 52, 52% |
| `store` | 3 | 0.44 | 14% | 1% | 0% | 12% | 73% | 27, 27, 27% |
| relays (main loops of gateway-only nodes) | 3 | 0.28 | 3% | 6% | 0% | 11% | 80% | 20, 21, 21% |
| `log` | 3 | 0.15 | 1% | 4% | 10% | 3% | 82% | 18, 18, 18% |
| `read` | 7 | 0.09 | 1% | 0% | 0% | 1% | 98% | 2, 2, 2% |

| median / worst window's p99, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| 09b285f4, first | 7.6 / 14.8 | 63 / 88 | 55 / 90 | 6.7 / 22.5 | 34 / 53 | 96 / 426 | 53 / 82 | 377 / 803 | 61 / 100 |
| 09b285f4, second | 7.2 / 15.1 | 63 / 88 | 55 / 92 | 6.5 / 33 | 34 / 54 | 96 / 426 | 54 / 82 | 369 / 803 | 60 / 115 |
| 3f07c25, first | 11.8 / 21.5 | 68 / 92 | 68 / 106 | 10.0 / 36 | 42 / 62 | 96 / 426 | 52 / 84 | 385 / 819 | 88 / 129 |
| 3f07c25, second | 12.0 / 22.0 | 68 / 92 | 68 / 106 | 10.2 / 38 | 43 / 63 | 96 / 426 | 52 / 84 | 385 / 819 | 90 / 147 |
| 3f07c25, third | 12.5 / 22.5 | 68 / 92 | 70 / 106 | 11.0 / 39 | 43 / 65 | 98 / 426 | 53 / 84 | 385 / 819 | 90 / 147 |

No loop is an outlier, so there is no long tail among nodes; only compaction is uneven. The cost is work: the gateway loops' kernel time alone is 3.1 cores, as much as the
whole limit. Against the release's first run, the gateway loops take 0.3 cores less, the main and scene loops 0.55 more than its data loops, the relays 0.3 more, and compaction 0.3 more.

## `combined_machine_loss`

65,520 players on nine nodes: three machines of 7 CPUs, each with a main loop, a scene loop and five gateway loops. The bots had 11 CPUs. The storm starts at 100 s, and a machine
is down from 102 to 122 s. The checker found **no violation** in 31.9 million writes and 239 million deliveries.

**The benchmark rejected the run, because the bots could not offer the load:** their p99 lag was 4.5 s against a limit of 100 ms. They took 7.2 to 8.0 cores before the storm, and 10.2 to
10.9 of their 11 from 120 s on. Waits count from the scheduled time, so they include that lag, but the longest are five times as long.

The longest write gap was **49.3 s**, after the machine's return; the summary does not give the kill's own. The longest view gap was **8.5 s**, and 6.8 s after the return. Outside the
fault, 3.0% of the view time was degraded and 0.28% incomplete.

| phase | cores | degraded | worst window's p99 of `update_ack`, `update_delivery`, `landing` | waits missed |
|---|---|---|---|---|
| together, to 30 s | 9.8 | 0% | 16.4 ms, 90 ms, none | 0 |
| splitting, to 90 s | 10.7 | 0% | 22.5 ms, 92 ms, 98 ms | 0 |
| split, to 120 s | 11.7 | 5.5% | 1.0 s, 5.8 s, 5.4 s | 9 |
| gathering, to 180 s | 16.0 | 5.5% | 13.1 s, 8.7 s, 2.1 s | 8 |
| gathered | 17.3 | 4.8% | 23.6 s, 20.4 s, 3.9 s | 9 |

| whole run, ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| median | 14.3 | 84 | 80 | 17.9 | 50 | 164 | 78 | 426 | 113 |
| worst window's p99 | 23,593 | 20,447 | 5,374 | 1,180 | 4,456 | 4,588 | 4,719 | infinite | 5,636 |

| threads, whole run | count | cores | computing | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 12 | 6.32 | 29% | 26% | 0% | 6% | 40% | 66, 68, 68% |
| main loops of data nodes | 3 | 1.54 | 39% | 14% | 0% | 8% | 38% | 66, 66, 66% |
| gateway loops of data nodes | 3 | 1.49 | 27% | 24% | 0% | 4% | 45% | 68, 69, 69% |
| scene loops | 3 | 1.33 | 44% | 2% | 0% | 8% | 46% | 64, 65, 65% |
| relays | 6 | 0.59 | 3% | 7% | 0% | 11% | 79% | 21, 22, 22% |
| `store` | 3 | 0.54 | 17% | 2% | 1% | 19% | 61% | 39, 40, 40% |
| compaction | 3 | 0.49 | 14% | 3% | 1% | 14% | 68% | 25, 47, 47% |
| `maintenance` | 3 | 0.31 | 9% | 2% | 0% | 8% | 82% | 16, 25, 25% |
| `read` | 9 | 0.24 | 2% | 0% | 0% | 3% | 94% | 8, 8, 8% |
| `log` | 3 | 0.14 | 1% | 4% | 11% | 4% | 80% | 21, 22, 22% |
| bots | 11 | 8.66 | 46% | 33% | 0% | 5% | 16% | 84, 84, 87% |

**Why the last were last is not established.** From 120 to 150 s the busiest gateway loops were 89% busy and the busiest main loop 77%. The waits and the memory (9.3 GiB at 120 s, 17.1 at the end)
kept growing after the machine had returned, while over 3 of the 21 CPUs idled. `command` stayed under 1.2 s while `update_ack` reached 23.6 s, which suggests a backlog on some connections
rather than in the commit path. Whether it is in the saturated bots or in the gateways was not measured. The [runs at e527183d](../decisions/event-loops-per-node.md#how-many-loops-of-each-kind)
were far better, but they ended at 150 s, did not record, and had 8 ms rounds. Next: the full duration unchecked, which separates the cost of recording from the later phases.

## `realistic`

The run reached its timeout of 300 s before the measurement began. The import took 167 s, and after about 130 s of the ramp 59,692 of 60,000 players were online. Logins had slowed to
about 50 a second, with the server at 13.0 to 14.0 cores and the bots at 9.3. The release had stalled at 52,154. No wait and no byte rate was measured. Allow 7 minutes for this run.

## The whole of `combined_machine_loss`, unchecked

One run at 939bbd0a on 21 CPUs, without profile guidance or a record. The bots lagged 34 ms, so this run offered its load. Writes waited up to 6.4 s and views 10.3 s.

| phase | cores | p99, ms: `update_ack`, `update_delivery`, `landing` | missed waits |
|---|---|---|---|
| together | 12.2 | 22, 92, none | 0 |
| splitting | 12.8 | 18, 90, 96 | 0 |
| split, with the storm and the kill | 12.2 | 41, 139, 135 | 4 |
| gathering, after the machine's return | 16.2 | 86, 201, 4,850 | 6 |
| gathered | 17.2 | 2,064, 1,376, 3,736 | 6 |

So the waits also worsen after the machine's return when the bots keep up. The runs that ended at 150 s did not reach the last phase. The cause is not traced.
