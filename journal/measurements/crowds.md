# `realistic` and crowds with several loops per node

The full-size runs are on a 32-core AMD EPYC virtual machine that ran nothing else, without profile guidance, and unchecked. These are all the runs. Waits are the worst window's p99 in ms.

## `realistic` at 975f0534

16 CPUs with ten gateway loops, and a UDP socket per bot. The ramp was cut off after 110 s, so 56,000 to 58,000 of the 60,000 players were online.

| cores | bytes per player and second | degraded | `definition` | `update_ack` | `update_delivery` | `chat` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| 13.8 | 1,438 | 2.8% | 193 | 18.4 | **164** | **123** | **500** | **2,163** | **refused** |

| threads | count | cores | computing | kernel | runnable | busy, worst node |
|---|---|---|---|---|---|---|
| gateway loops | 10 | 8.95 | 49% | 40% | 5% | 94% |
| main loops of data nodes | 3 | 1.59 | 38% | 16% | 11% | 66% |
| scene loops | 3 | 1.52 | 47% | 3% | 13% | 70% |
| `read` | 7 | 0.50 | 6% | 1% | 10% | 19% |
| `store` | 3 | 0.46 | 14% | 1% | 20% | 36% |

**The ramp's tail was the gateways' capacity.** All ten loops were equally busy, 90 to 94%, so no crowded site overloaded one, and admission control was right to refuse logins.

We had expected the definitions to be the excess over `steady`, whose gateway loops take 6.2 cores. They are a small part: 18,500 a second took 0.48 cores in the scheduling class `read`. In a profile at a smaller scale, the functions that find and encode them were under half of that class. The
largest part is TCP. Half of the bots use it for all frames, and the definitions travel on it too: `send` took 2.43 cores, against 1.24 for the datagrams of the other half. On loopback that includes the
receiver's path. Following the views took 0.94 cores, feeds 0.56, and the handshakes of refused logins 0.29.

By estimate, a reply of definitions that waited for the player's next frame would save 1.5% of the gateways' time, for 160 ms more delay. We did not build that.

**The import** takes 182 s, for 18 GB of definitions on each of three replicas. Compression is two thirds of the `store` thread, but is not the limit: 150,000 vessels took 12.0 s at level 1 and 13.5 s at
level 6, on a busy machine. No thread was over 70% busy. The cause is not traced.

## `realistic` at 16ea75fc

With the gateway loops' ticks, the cheaper data nodes, and 1,024 bots per UDP socket. **The host withheld 2.7 of the 32 cores**, against 0.01 above, so the two runs do not compare the commits. The ramp was cut off after 85 s, and stayed at 55,100 players.

| cores | bytes per player and second | degraded | `definition` | `update_ack` | `update_delivery` | `chat` | `replay` | `correction` | `login` |
|---|---|---|---|---|---|---|---|---|---|
| 13.7 | 1,405 | 1.7% | 217 | **26.6** | **147** | **129** | **139** | **2,163** | **refused** |

The gateway loops were 95% busy and took 8.96 cores, of which 2.5 in `send`. The main loops took 1.54 and the scene loops 1.20.

**What stands in the way** is the gateway loops' CPU. By proportion, 60,000 players need 9.4 to 9.8 cores there, and ten loops meet their waits up to perhaps 8.5. The six other CPUs do 4.8 cores of work. Not tried: profile guidance, which took about 7% off
the gateway loops in `steady`; a further gateway loop that shares the scene loop's CPU; and more CPUs.

## `station_crowd` at 975f0534

21 CPUs, and 11 for the bots, with a UDP socket each.

| players | server cores | gateway loops busy | degraded | bytes per arrival and second | bots' cores | bots' p99 lag |
|---|---|---|---|---|---|---|
| 30,000 | 13.2 | 58 to 74% | 0% | 37,016 | **10.7** | **1,081 ms** |
| 60,000 | 17.5 | 83 to 90% | 72% of the crowd | 22,965 | **10.9** | **7,209 ms** |

**The bots could not offer either load**, so neither run shows the waits. They received 6.0 million deliveries a second in the first. A million of those were entries into views, most of them the traders' visitors, each of which 12,000 players
see launched and removed. Decoding differences took 2.7 of the bots' cores, and measuring views 1.1.

A decoder that prefetches in a pipeline and reads varints without branches was slower, 0.125 cores instead of 0.111 for 540,000 deliveries a second in one pair of runs on a busy machine. It is in the history as "Try a
pipelined decoder with branchless varints".

## `station_crowd` at 16ea75fc

30,000 players, with 1,024 bots per UDP socket. The host withheld 2.3 cores. Once all had arrived, the server took 12.8 cores, its gateway loops were 61 to 77% busy, no view was degraded, and each arrival received 37,155 bytes a second.
**The bots took 10.4 of their 11 CPUs and lagged by 193 ms at p99, and up to 4.7 s.** Bystanders' `update_ack` p99 was **201 ms** during the arrivals and **3.5 s** afterwards, so the target is missed as measured. The run does not separate the server's part
from the bots'. Next: 19 CPUs for the server and 13 for the bots, or bots on another machine.

## Three nodes on one CPU, at 16ea75fc

Six runs side by side, with nothing stolen. [performance.md](../../docs/performance.md#crowds-beyond-the-cpu) has the table. The single bot worker of `crowd_one_subspace` lagged by 113 ms at p99, so the benchmark rejects that run; its crowd
caused 76,000 view entries a second although it was degraded, which is not traced.
