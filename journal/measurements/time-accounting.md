# Where the time goes in commit 3f07c25

The server of `make build`, under later bots, on a quiet 32-core AMD EPYC virtual machine. One run each.

| scenario | layout | result |
|---|---|---|
| `steady`, checked | 4 data nodes and 12 gateways, sharing 16 CPUs | 9.62 cores, 10.1 GiB, 813 bytes per player and second, no violation. `update_ack` misses its limit. |
| `realistic` | the same | **No measurement: the login ramp stalled** at 52,154 of 60,000 players, with admission control on. The host also withheld about one CPU. |
| `combined_machine_loss`, unchecked | 6 data nodes and 15 gateways on three machines of 7 CPUs | 13.7 cores, 19.2 GiB. Nine waits missed. **Writes and views wait 39 s.** The bots' p99 lag was 721 ms, so they did not offer the whole load. |

## `steady`

The limit is about 3.0 cores: 1.8 to send 350,000 frames at 5.1 µs, 0.35 for 110,000 receives and 640,000 deliveries, 0.3 for 330,000 applies,
0.25 for queries and matching, and 0.3 for the disk's work. All but the send and the apply are estimates. The run took 3.2 times that.

| threads | count | cores | user | kernel | disk | runnable | idle | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|---|
| gateways' loops | 12 | 6.38 | 24% | 30% | 0% | 3% | 43% | 57, 58, 58% |
| data nodes' loops | 4 | 2.24 | 50% | 6% | 0% | 6% | 39% | 61, 63, 63% |
| `store` | 4 | 0.40 | 10% | 0% | 0% | 7% | 83% | 17, 18, 18% |
| compaction | 4 | 0.21 | 4% | 1% | 0% | 5% | 90% | 6, 20, 20% |
| `log` | 4 | 0.13 | 1% | 3% | 6% | 3% | 87% | 13, 14, 14% |
| `read` | 4 | 0.10 | 2% | 0% | 0% | 2% | 95% | 5, 5, 5% |

| ms | `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `replay` | `login` |
|---|---|---|---|---|---|---|---|
| median | 12.5 | 68 | 70 | 11 | 44 | 52 | 96 |
| worst window's p99 | **25.1** | 96 | 111 | 68 | 68 | 86 | 164 |

No node is an outlier, and nothing waits for the disk. The cost is work, over a third of it the gateways' time in the kernel.

## `combined_machine_loss`

The storm starts at 100 s, and the machine is down from 102 to 122 s. Shares are user, kernel and runnable; disk was 0%.

| phase | cores | gateways' loops | busy: median, p90, worst | data nodes' loops | busy: median, p90, worst | p99 of `update_ack`, `landing` |
|---|---|---|---|---|---|---|
| together, to 30 s | 11.0 | 21, 29, 2% | 52, 54, 54% | 32, 8, 4% | 45, 46, 46% | 37 ms, none |
| splitting, to 90 s | 11.5 | 24, 28, 2% | 54, 56, 56% | 38, 8, 5% | 53, 54, 54% | 49 ms, 121 ms |
| split, to 120 s | 12.6 | 39, 32, 3% | 76, 78, 80% | 58, 10, 5% | 78, 80, 80% | infinite, 17.8 s |
| gathering, to 180 s | 16.1 | 34, 29, 5% | 84, 89, 89% | 58, 13, 10% | 95, 99, 99% | infinite, 18.4 s |
| gathered | 17.1 | 36, 33, 7% | 82, 89, 90% | 54, 11, 9% | 82, 91, 91% | 11.8 s, 3.7 s |

The last ones were last because they had too much work: all data loops were saturated in the gathering, while the `read` threads were 12% busy over the
run and about 5 of the 21 CPUs idled. In the last phase the bots lagged by 8.7 s at p99, so its waits are partly theirs.

## The bots

In `steady`, recorded, they took 8.6 cores: 44% in the kernel, 39% in the program, 5% to compress the record, 3% each in protobuf and the allocator, and
2% for the coordinator's samples. No function had over 3%. In `combined_machine_loss` they took 8.3 cores before the storm, and 9.5 to 10.6 after it.

The stages of `steady` took 45 s for the import, 54 s for the ramp, 91 s for the read-back and 13 s for the check. Before this run, the read-back
downloaded up to 10,000 definitions one at a time; with 16 clients, that stage fell from 102 to 12 s at a hundredth of the size.
