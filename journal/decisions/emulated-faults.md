# Slow machines without privileges

Traffic control, cgroups and device mappers need root, which CI and most developers' machines do not give the benchmark.

| fault | mechanism | what it does not show |
|---|---|---|
| Slow disk | The preloaded library that the disk tests had, with a control file | Slow reads and writes; only syncs are late. |
| Slow or lossy link | A delay queue in the peer proxy and in each bot | The congestion window, and the datagram transport's own recovery. Loss is a model of TCP's timers. |
| CPU quota | SIGSTOP once a 100 ms period's quota is used | The cgroup's counters. Restricting the affinity was rejected: it does nothing on one CPU, and has no throttling pauses. |
| Silent machine | SIGSTOP, then SIGKILL | The kernel still acknowledges segments and completes connections. |

A socket filter that drops packets at random would give real loss, but with loopback's round trip, so recovery would be far too quick.

One run at 620 players, with 2 ms between machines and 2 ms syncs, before nodes could shed load. p99 in ms, over 6 s each:

| | none | disk +60 ms | link +100 ms | 5% loss | 2% of the CPU | silent |
|---|---|---|---|---|---|---|
| `update_ack` | 22 | 135 | 225 | 86 | 1,507 | 836 |
| `landing` | 86 | 442 | 541 | 254 | 5,374 | 1,966 |

`shard_outage` must show that the players of healthy shards carry on. Which bots those are depends on vessel ids, so they change to a copy of
their cohort after the import. With 300 players, the others' `update_ack` p99 was 28 ms during the outage. Their landings stayed incomplete, and their
commands and chat for the stopped cell count as infinite.
