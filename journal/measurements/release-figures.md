# The figures of version 0.1.0

These runs led up to commit a7f2478, on 32-core virtual machines. [docs/performance.md](../../docs/performance.md) has the current ones.

## Players

**60,000 players meet every wait for 10 minutes on 16 cores, with no violation.** The fewest cores tried are 12,
or 5,000 players per core, which met every wait in one 30 s run. **The goals of 8 cores and 12 GiB are missed.**
[journal/measurements/players-per-core.md](players-per-core.md) has the profile and the roofline.

```sh
make build
build/release/bin/subspace-bench run scenarios/steady.toml --duration 600 --record /dev/shm/record
```

On 32 cores, that starts 16 nodes on the first 16. Each row is one run of 60,000 players, 2,000,000 vessels and 20,000
subspaces, with about 109,000 updates and 649,000 deliveries a second. Waits are the p99 of the worst 30 s window in ms;
the five other waits were met too. Only the first run was checked.

| commit | nodes / CPUs | seconds | admission control | cores used | GiB | `update_ack` (25) | `update_delivery` (100) | `chat` (100) | `landing` (250) |
|---|---|---|---|---|---|---|---|---|---|
| 5b1c50b | 16 / 16 | 600 | on | 12.3 | 17.4 | 18 | 94 | 66 | 109 |
| b93f0f2 | 15 / 16 | 30 | on | 11.8 | 14.7 | 16 | 94 | 63 | 127 |
| b93f0f2 | 14 / 14 | 30 | off | 10.6 | 11.8 | 16 | 92 | 60 | 104 |
| 5b1c50b | 12 / 12 | 30 | off | 10.1 | 11.6 | 19 | 94 | 65 | 100 |

**A busy host misses the target.** In two runs at b93f0f2 in which the host withheld about 6 of the 32 CPUs, admission
control stopped at 55,000 players, and the measurement never began. On machines with a lower share of their host, and
without profile guidance, builds of that period took 13.7 to 15.3 cores, with an `update_ack` p99 of **32 to 344 ms**.
One such run, with admission control off, saturated and had not recovered 25 s later.

Against the tag `baseline`, alternately, with `--scale 0.3 --duration 20 --nodes 16 --no-check`. That is 18,000 players,
which is already more than `baseline` carries. Each ran its own bots, at equal updates and 13% fewer deliveries for the newer one.

| | cores used | `update_ack` p99, ms |
|---|---|---|
| `baseline` | 14.5, 14.5, 14.5 | 52, 36, 49 |
| 5b1c50b | 5.1, 4.9, 5.1 | 12, 12, 12 |

## Scenarios

One run each of `subspace-bench run scenarios/NAME.toml`, at `--scale 0.05` on three nodes unless
stated. No checked run had a violation. Runs at full size had admission control off.

| scenario | result |
|---|---|
| `explosion` | Unchecked at full size: see [Memory and subspaces](#memory-and-subspaces). |
| `storm` (16 nodes, unchecked) | **At full size it saturates 16 cores:** from 14.1 cores before the storm, the arrivals' `landing` p99 was 5.6 s, bystanders' `update_ack` p99 0.5 s, and 133 requests were refused as `UNAVAILABLE`. With all 5,000 arrivals and 500 traders beside a tenth of `steady`, every wait is met: `landing` p99 is 100 ms, and the storm adds 5.4 cores during the arrival and 4.8 after it. One run each. |
| `failover` (scale 0.85, 16 nodes, unchecked, 38 s) | Writes resume within 2.0 s and views within **5.4 s**. No sync fails; `landing` p99 is 3.8 s and p99.9 4.3 s. The storm saturates the cluster, and **most waits are missed** after the kill. |
| `failover` (full size, 16 nodes, unchecked) | The storm saturates the cluster. Writes resume within **3.3 s** and views within **16.5 s**; 114 requests are refused, and **every wait is missed**. |
| `node_loss` (full size, 16 nodes, unchecked) | After the busiest node is killed, writes resume within 0.6 s and views within 1.5 s. From 5 s after the kill every wait is met, through the return too: p99 is 16 ms for `update_ack` and 92 ms for `update_delivery`. |
| `combined` (full size) | **The storm saturates the cluster, which does not recover.** On 18 nodes, deliveries fell to 370,000 a second over the next 110 s, while memory grew from 15 to 23 GiB; that run's check did not finish. An earlier build had no violation in 29 million writes on 20 nodes, with gaps of 52 s for writes and 85 s for views, and failed for bot lag. |
| `misbehaving` | Beside stalled readers, flooding pilots and a moving crowd, `update_ack` p99 is 14 ms and `update_delivery` 68 ms. |
| `sleeper` | The player from 300 days back lands about 140 times in thinned history, within 98 ms, or 104 ms in the worst of three runs with cold caches. At scale 0.01 it adds 0.6% to allocated memory, and growth scales to 1.7 GB/h per replica; see [History](../../docs/history.md). |
| `operations` | See [Testing](#fault-runs). A run whose disk was shared with 100 other nodes had **write gaps of up to 7 s**, and failed for bot lag. |

## Memory and subspaces

```sh
subspace-bench run scenarios/explosion.toml --nodes 20 --server-cpus 0-19 --bot-cpus 20-31 \
  --duration 240 --no-check --node-config client.overload_utilization=1
```

One run of 60,000 players and 2,000,000 vessels, built without profile guidance. It missed several waits in every
phase. The last column is a run of `steady` on the same nodes.

| phase, and its end | subspaces | deliveries/s | cores | `update_ack` p99, ms | GiB allocated outside the store's cache | GiB resident | `steady`, GiB resident |
|---|---|---|---|---|---|---|---|
| together, 30 s | 204 | 611,000 | 16.8 | 76 | 10.1 | 13.3 | 13.1 |
| split, 120 s | 23,990 | 614,000 | 16.8 | 82 | 10.7 | 15.3 | 15.2 |
| gathered, 240 s | 205 | 610,000 | 16.3 | 51 | 11.1 | 16.3 | 15.4 at 180 s |

The split costs 1.00 times the CPU of the phase before it, and 1.03 times that of the phase after. Resident memory is 1.14
times as high, against a limit of 1.25 and a goal of 1.05. **It does not fall when the players gather:** a subspace holds
next to nothing, and memory grows alike in both runs while the store's cache and the ten minutes of request outcomes fill.

At the end, by `subspace_heap_bytes` and `subspace_heap_owner_bytes`:

| | GiB |
|---|---|
| Views: versions, vessels and candidates on the gateways | 3.3 |
| Heads, over three replicas | 1.5 |
| Orbit index | 1.1 |
| Members of served scenes | 0.9 |
| The store's cache, at most 128 MiB per node | 1.7 |
| Other allocations | 4.2 |
| Fragmentation and the allocator's metadata | 0.7 |
| Free parts of huge pages, and prefaulted pages | 2.7 |

## One station

`subspace-bench run scenarios/hot_spot.toml --nodes 16 --server-cpus 0-15 --bot-cpus 16-23`: 5,000 players
in 500 subspaces trade and dock at one station, with no other load. About half of the decisions are
`PARADOX` refusals. Each rate lasts 10 s. The requirement is 5,000 a second within 100 ms; **the goal of
50,000 is missed.**

| `command` p99, ms, at decisions per second | 5,200 | 10,200 | 20,200 | 35,100 | 50,300 |
|---|---|---|---|---|---|
| 16 nodes, `--duration 35`, no violation | 33 | 37 | 43 | | |
| 16 nodes, unchecked | 41 | 34 | 41 | 98 | **721** |
| 12 nodes, unchecked, beside other clusters | 36 | 42 | 68 | **143** | **3,539** |
| 6 nodes, no violation, beside other clusters | 47 | 55 | **156** | not reached | not reached |

## Overload

`overload` offers half as many players again. In one unchecked run at each of two sizes, on 16 nodes, admission stopped at
66,000 and 70,000 players. From 54,000, the online players stayed within twice their waits, and recovered. **From 60,000 they did
not:** `update_ack` reached three times its limit, and still missed it after the arrivals had left. That host withheld some CPU time.
On busy hosts and without profile guidance, two more runs never began: their initial logins had reached 59,700 and 49,700.

| p99 of online players, ms | `update_ack` from 54,000 | `landing` | `update_ack` from 60,000 | `landing` |
|---|---|---|---|---|
| before | 17 | 102 | 16 | 107 |
| arriving | 36 | 180 | 32 | 139 |
| overloaded | 41 | 176 | **76** | 295 |
| recovered | 16 | 113 | **30** | 131 |

## Faults

A gap is the longest that any bot waited; the targets are 2 s for writes and 5 s for views. Each cell
has the write gap and the view gap, in seconds.

- **3 nodes:** `faults --scale 0.05`, the worst of [four runs](#fault-runs) with six cores for nodes and 3,000 bots
  together. They met every wait, also after each return. In two more runs on a slow host, the write gap reached
  **3.2 s** after a one-way partition and **2.1 s** after a flapping one.
- **16 nodes:** `faults --scale 0.3 --nodes 16 --no-check`, one run of an earlier build, which needed 12
  of its 16 cores for the 18,000 bots. Full size has not been measured.

| fault | 3 nodes | after the return | 16 nodes | after the return |
|---|---|---|---|---|
| kill | 0.2, 1.0 | 0.10, 0.11 | 0.6, 1.8 | 0.08, 0.3 |
| pause | 1.0, 3.1 | 0.08, 0.11 | 1.1, 3.5 | 0.14, 0.2 |
| restart with an empty disk | 0.6, 1.3 | 0.09, 0.11 | 0.3, 1.9 | 0.25, 1.1 |
| restart with an old disk | 0.7, 1.5 | | 1.0, 2.0 | |
| a station's leader cut off | 1.3, 2.5 | 0.09, 0.11 | 0.9, 2.4 | 0.11, 0.2 |
| a minority cut off for 8 s | 1.1, 2.4 | 0.08, 0.10 | **8.0, 10.6** | 1.1, 2.5 |
| one-way partition | 1.3, 2.8 | 0.07, 0.11 | 0.8, 2.5 | 0.27, 0.7 |
| flapping partition | 1.8, 1.8 | 0.10, 0.10 | 1.5, 3.3 | 0.09, 0.4 |
| one link cut for 8 s | 0.8, 1.0 | 0.06, 0.11 | 0.9, 0.9 | 0.12, 0.6 |
| all nodes down for 2 s (no target) | 5.8, 6.3 | | 11.5, 19.1 | |

A minority of 16 nodes is 7, which hold the majorities of some shards. Views and commands that need
both sides then wait until the partition heals.

"After the return" covers the gaps that began between a restart or healing and the next fault.

## Fault runs

A seed takes 0.5 s of CPU, and 32 cores run about 60 a second. At commit c8d4d3c, 9,999 of seeds 120,001 to 130,000
passed their only run. One fix earlier, so did 9,997 of seeds 100,001 to 110,000, which reached every fault, request kind,
error code and rare path, and all of 110,001 to 112,000 with `--crowd`. The three failures were delays. One can still occur: a landing
waits while its feed's replica rebuilds its orbit index after a restart, until the replica announces that as a lag.

These runs of real processes at `--scale 0.05` had no violation. Five ran at a time on a 32-core machine, on
six cores each and one disk. The gaps are the longest after any fault but the restart of all nodes.

| scenario | seeds | commit | write gap | view gap | missed waits |
|---|---|---|---|---|---|
| `faults` | 51, 52 | c8d4d3c | 1.3 s | 3.1 s | none |
| `failover` | 53 | c8d4d3c | 0.3 s | 1.0 s | none |
| `operations` | 54 | c8d4d3c | 0.3 s | 1.1 s | `landing`, 328 ms in the worst window |
| `combined` | 55 | c8d4d3c | 0.4 s | 1.1 s | none |
| `faults` | 41, 42 | 5b1c50b | 1.8 s | 2.6 s | none |
| `storm` | 46 | 5b1c50b | | | none |
| `faults`, slow host | 41, 42 | 5b1c50b | **3.2 s** | 4.8 s | most |
| `failover`, slow host | 43 | 5b1c50b | 0.6 s | 1.3 s | `update_ack` |
| `operations`, slow host | 44 | 5b1c50b | 0.8 s | 2.1 s | `update_ack`, `update_delivery`, `landing`, `chat` |
| `combined`, slow host | 45 | 5b1c50b | 1.2 s | 1.9 s | `update_ack`, `chat` |
