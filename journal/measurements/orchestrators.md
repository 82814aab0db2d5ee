# Scaling gateways, and the upgrade from 3f07c25

One run each, without PGO, on a quiet 32-core machine: 21 CPUs for the nodes and 11 for the bots.

## From 2 to 8 gateways and back, twice

`tools/drills/scale_gateways.py`: `steady` at half size (30,000 players, 54,000 updates/s), three data nodes and every gateway with two gateway loops, a step every 30 s.
Half size, because the six gateways were expected to hand over half of all players within 10 s. No violation, and every wait was met.

| ms | update_ack | update_delivery | landing | command | chat | chat_broadcast | login |
|---|---|---|---|---|---|---|---|
| worst window p99 | 13.3 | 86 | 92 | 42 | 56 | 426 | 147 |
| maximum | 82 | 3,146 | 1,278 | 98 | 2,818 | 3,146 | 172 |

One `correction` counted as infinite. Six gateways were ready after 0.8 s, and had exited after 3.4 s.

**The test was milder than planned.** The new gateways had only 487 to 726 players each after 30 s, so each stop moved 3,600 players and not 16,000. That is 120 moves a second in all, where the pace allows 480.
A likely cause, from reading: a loop's scan stops at the first player whose receiver is at its limit, and the bots of a crew have consecutive connections and one receiver. Each of 10 loops then moves one player per 100 ms.

**Stopping gateways sent players to each other.** The 499 `UNAVAILABLE` and the maxima of 3 s pointed to that: they have no links with each other, and learn of a stop from the pool's loads up to 400 ms later.
A gateway-only node now waits the same second as a data node before it redirects. With 6,000 players, one loop per node and a load average of 60, one run each:

| | `UNAVAILABLE` | stop of six gateways, s |
|---|---|---|
| at once | 252 | 2.4, 2.4 |
| after 1 s | 16 | 2.1, 2.6 |

Both runs had no violation, and missed most waits on that busy machine. The quiet run was not repeated.

### With half of the players moving

A player whose receiver is at its limit now waits in a set, and the scan goes on. Three runs followed, without PGO; none had a violation.

| run | players on the six gateways after 30 s | stop of six, s | `update_ack`: worst p99, p99.9 | waits missed |
|---|---|---|---|---|
| an AMD host that withheld 2.9 cores | 10,959, 11,086 | 8.4, 6.8 | 188, 246 ms | nine |
| a quiet Intel host, with the two changes below | 15,831, 16,033 | 11.0, 11.1 | 16.9, 127 ms | `update_ack`, by its p99.9 |
| 3e65ad8c on a quiet AMD host | 15,846, 16,035 | 10.9, 10.8 | 12.3, 16.9 ms | none |

A stopping loop now redirects at least 50 players a second instead of 200, because the first run was latest during the stops. A loop with few players moves them at an average loop's pace, because the last players
returned at 7 a second in the simulator. The hosts differ, so neither change's own gain is known.

Most late acknowledgements of the second run fell into three seconds, at 15, 31 and 118 s, with about 14% of each; the second of them is at the start of a stop. We did not trace them. That build lacked the
fix of the main loops' stalls after an early checkpoint, which the third has.

## The upgrade

`tools/drills/upgrade.py OLD --nodes-per-machine 5 --duration 60`: 3f07c25 with 60,000 players on 15 nodes of one loop, of which 3 hold replicas, as its `cluster configure` chooses.
Then `cluster upgrade`, SIGTERM to all, and the new program on the same files.

**It did not recover.** All nodes had stopped after 1.6 s. In the remaining 65 s they were never all ready at once: `update_ack` had a median of 8.6 s, 2.4 million updates got `INVALID_STAMP`,
views delivered 14,000 versions a second instead of 650,000, and some bots had no complete view until the end. The run was not checked, and has no thread times.

The likely cause is not verified. An upgraded configuration keeps one loop per node, so three loops did all commits and all scenes, which take 92% of three CPUs even in `steady`.
Reconnections are always admitted, so 60,000 landings arrived at once on top of that. Next: repeat it with `--nodes-per-machine 7`, which has five data nodes, and with a scene loop on each;
and pace reconnections after a restart of all nodes.

[It recovers now](../decisions/cold-start.md#full-size).

With 1,200 players on six nodes of a busy machine, the same drill had a longest write gap of 2.7 s and a longest view gap of 3.1 s.
