# Figures of nodes with one event loop

The manual of commit 3f07c25 had these figures, from 32-core AMD EPYC virtual machines. Each node had one event loop and one core.
The targets are those of that time. [loop-layout](loop-layout.md) replaces them.

## Players

**60,000 players take 10.3 of 16 cores, and 9.0 GiB.** The goal of 8 cores is missed, and `update_ack` has no margin.
[journal/decisions/gateway-layout.md](../decisions/gateway-layout.md) compares the layouts, and
[journal/measurements/players-per-core.md](../measurements/players-per-core.md) has the roofline.

```sh
make build
build/release/bin/subspace-bench run scenarios/steady.toml --nodes 16 --no-check \
  --node-config client.overload_utilization=1
```

Commit 16da29a and version 0.1.0 ran alternately, three times each, unchecked, for 12 to 45 s. Each cell is the median and the range.

| | 16da29a | 0.1.0 | ratio | target |
|---|---|---|---|---|
| `steady`, cores | 10.25 (9.21 to 10.44) | 12.39 (12.33 to 12.46) | **0.83** | 0.67 |
| `steady`, `update_ack` p99, ms | **25 (24 to 26)** | 17 (17 to 18) | | 25 |
| `steady --scale 0.02`, cores | 0.64 (0.56 to 0.68) | 1.90 (1.89 to 2.01) | 0.34 | 0.4 |
| `storm_cost`, cores that the crowd adds | 2.5 (2.5 to 2.9) | 5.4 (4.5 to 5.4) | 0.47 | 0.5 |
| `steady`, bytes per player and second | 828 | | | 1,200 |
| The same in the storm's crowd | 36,800 | | | 40,000 |

`steady` met every other wait, with no degraded view. **The storm's rows are provisional:** those runs lacked `--workers 16`, so
the bots of both versions lagged beyond their limit.

On a slow host, one run of `steady` without profile guidance took 11.1 cores against 14.5 for 0.1.0. It missed only `update_ack`, at 28 ms;
0.1.0 had 38 ms, and missed two other waits.

## Scenarios

One run each on 16 nodes and 16 cores of a slow host, without profile guidance, and unchecked unless stated.

| scenario | commit | result |
|---|---|---|
| `combined` | 40f2242 | From the storm on, the servers take up to 15.3 cores and **most waits are missed**. After the killed node's return, **writes wait up to 19 s and views 35 s**, and the cluster does not recover before the run ends. |
| `combined`, checked, on 12 cores with `client.overload_utilization=1`, seeds 1 to 3 | 1e4f30b | No violation. The data nodes saturate, and **69 to 99.8% of the view time is incomplete**. **Writes wait up to 47 s and views 242 s**, and the cluster does not recover. |
| `combined`, with that option | 498f139 | On a fast host, writes resume within 0.8 s and views within 4.7 s. On 12 cores they wait up to **35 s and 221 s** (70 s and 224 s at 93304c1), and [the backlog drains](../bugs/stalls.md) once two thirds of the players leave. |
| `failover` | about bc648a6 | 11.0 cores in the storm, with no degraded view. Writes resume within 0.3 s and views within 0.7 s. `update_ack` p99 is **30 ms**, and `chat` **104**. The host was faster during this run. |
| `machine_loss --scale 0.66`, the kill alone | d8770d3 | Writes resume within 0.8 s and views within 3.6 s. |
| Its clean restarts, 30 s apart | 0cd8825 | No connection is lost, but writes wait up to **1.7 s** and views up to **5.6 s**. A single restart took 0.3 and 0.4 s. |
| `hot_spot` | 5df5d81 | `command` p99 is 50 ms at 20,000 decisions a second, and **147** at 35,000. At 50,000, requests are refused. |

**`realistic` does not fit 16 cores:** a prototype of this layout took 15.4 and missed most waits.

## Recovery, as the README stated it

- After the loss of a node or a machine, writes resume within 1.4 s and views within 3.6 s, if CPU is left. Other runs missed that, with up to 2.6 s and 4.7 s, and
  partitions on a slow host took up to 6.5 s and 7.8 s. The CPU must be left on the
  data nodes. While they were saturated, [views waited](../bugs/stalls.md) up to 62 s after the kill in the largest scenario, and writes 18 s. Without admission control, they waited
  176 s and 35 s on a slow host, which had admitted only 45,000 players with it, and 224 s and 70 s on 12 cores instead of 16. Reads and syncs time out then. Once the load fell, one run recovered in 45 s; in another, a data node was still saturated when the run ended after two minutes.

## Sizing

Plan for 2,500 players per node, one core each; a node saturates at 3,300 to over 5,000, by host. Add a machine's worth of
nodes to keep the waits while one is down. Each row has 33 vessels per player.

| players | nodes | of which gateway-only | memory in all, GiB | disk growth in all, GB/h | basis |
|---|---|---|---|---|---|
| 7,500 | 3 | 0 | 3 | 0.7 | CPU and memory measured |
| 15,000 | 6 | 0 | 5 | 1.4 | CPU and memory measured |
| 40,000 | 16 | 12 | 10 | 3.6 | measured, with the loss of one of four machines |
| 60,000 | 24 | 18 | 16 | 5.4 | measured on 16 nodes |
| 200,000 | 80 | 60 | 55 | 18 | projected |
| 600,000 | 240 | 192 | 160 | 54 | projected; see below |

The first two rows are from version 0.1.0. Memory includes a margin for full caches.
Disk growth is the [measured rate](../../docs/history.md#measurements) per replica at 60,000 players, rounded up to 1.8 GB/h. An [object store](../../docs/object-store.md) takes
three quarters of that. The projections are linear.

The last row is doubtful. Each of its 48 data nodes would answer a third of all scene queries (about 4,000 a second), and exchange
frames with 192 gateways in every round. At today's unit costs that is more than one event loop can do. Nothing above 70,000 players or
100 real nodes has run.

## Capacity of 0.1.0

![p99 against players](single-loop-capacity.svg)

[single-loop-capacity.csv](single-loop-capacity.csv) has the commit, duration and waits of each plotted run. They are from several hosts and builds. `tools/plot/plot_capacity.py` of commit 2cb4574b drew the plot.

### Scaling

```sh
subspace-bench run scenarios/capacity.toml --nodes 12 --scale 0.24 --no-check \
  --server-cpus 0-11 --bot-cpus 16-27 --node-config client.overload_utilization=1
```

The population grows from 1,200 to 3,000 players per node in two minutes, with one core per node. The
table has the last 12 s phase that met every wait, in three runs. The two smaller clusters ran side by side.

| nodes | players | cores used | GiB | earlier phases with a missed wait |
|---|---|---|---|---|
| 3 | 7,956, 5,745, 7,955 | 2.1, 2.1, 2.3 | 2.2 | 0, 1, 2 |
| 6 | 15,864, 11,510, 15,864 | 4.3, 4.2, 4.6 | 3.0 | 1, 2, 2 |
| 12 | 29,413, 25,136, 29,412 | 9.1, 7.9, 9.2 | 6.0 | 0, 0, 0 |

By the medians, the doublings carry 2.0 and 1.85 times the players, against a target of 1.7 and a goal
of 1.9. Six nodes missed `landing` in one phase of every run, near 10,400 players, for an unknown reason;
two later runs met it.

**100 nodes** (48 with data) ran `steady --scale 0.05` on 14 cores with no violation in 465,000 writes
and 2.4 million deliveries. They used 13 cores and 3.3 GiB, and missed `update_ack` (p99 47 ms),
`update_delivery` (121) and `chat` (119). [Earlier runs](earlier-fault-runs.md) have 1,000 simulated machines.
