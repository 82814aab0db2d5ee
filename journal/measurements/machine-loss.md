# What delays `combined_machine_loss`

Full size on a 32-core Intel machine, 21 server CPUs, unchecked, without profile guidance. These are all the runs of this investigation on that machine. The shortened scenarios have
the same populations, storm and kill, with earlier times; they are for diagnosis, and meet no target.

| run | commit | scenario | write gap, view gap | worst window's p99, ms: `update_ack`, `update_delivery`, `landing` | note |
|---|---|---|---|---|---|
| 1 | 975f0534 | whole | 5.4 s, 4.8 s | 1,442, 467, 516 | The returned node installed [24 snapshots](../decisions/log-spill.md). The gateways' own waits were normal during the longest gap, and all of them repaired datagrams at once, so a bot worker had stalled. |
| 2 | with the spill | 105 s | 2.4 s, 5.8 s | 96, 205, 3,146 | Compilers ran during the ramp, which took 200 s and scattered the crews. |
| 3 | with the early return of feeds | 120 s | 1.4 s, 5.2 s | 109, 184, 262 | Other programs took up to three cores. After the kill, the [scene loops](../decisions/scene-loops.md#query-workers) limited the landings. |
| 4 | aac07318 | whole | **5.6 s, 5.7 s** | **131, 160, 377** | 10.0 cores, 15.8 GiB. A profiler ran during the kill, and one bot worker lagged by 3.4 s while the ten others were a quarter idle. |
| 5 | aac07318 | 60 s | 0.9 s, 3.6 s | **78, 201**, 152 | The worst second was that of the machine's restart. |
| 6 | aac07318 | 66 s | 1.0 s, 4.0 s | **26**, 96, 184 | Every other wait was met. |

From run 4 on, 1,024 bots shared a UDP socket. In run 4, outside the window of the kill, only two p99s missed: `update_delivery` at 104 ms, and `landing` at 344 ms. The latter is the
sleepers', who land in the recorded storm: their p99 was 4.1 s and then 573 ms, against at most 147 ms for the other cohorts.

A seventh run traced the commit loops during the split alone. A run of `mass_login` gave nothing, because its ramp stalled beside other load.

## What is left

- **The bots.** A worker is bound to one CPU, and the kill gives it 2,000 handshakes on top of the storm. Once it lags, its waits count against the server.
- **Seconds with 2 to 3% of late acknowledgements,** every 3 to 10 s. In run 6 they coincided with log syncs of 25 to 84 ms, and three nodes share one disk. In the trace no commit loop had an
  iteration over 15 ms, although two such seconds occurred. So the disk is the likely cause, but it was not isolated.
- **Landings in a crowd's past** read the recorded versions of thousands of vessels.
- **TLS** is about 0.35 ms of a login's 0.8 ms at the gateway, by the profile's share of OpenSSL.

A wrong guess: we expected the bots' record to be their extra cost in checked runs. Writing it is 5% of a worker's event loop.

## Runs with the stall probe

The whole scenario at full size, on 21 + 11 CPUs, without profile guidance. All but the first had the [probe](../decisions/loop-stalls.md#method).

| commit | host | cores before the storm; in all | write gap, view gap | worst window's p99, ms: `update_ack`, `update_delivery`, `landing` | degraded | note |
|---|---|---|---|---|---|---|
| a9193786 | Intel | 7.6; 10.3 | 1.7 s, 3.9 s | **40, 113, 311** | 0.18% | Three waits missed. The survivors' gateway loops were 66 to 72% busy. |
| a9193786 | AMD | 9.2; 12.2 | **2.4 s, 5.4 s** | **164, 258, 803** | 0.57% | Seven waits missed, at 87%. |
| 3295b44f | Intel | | | | | **No report:** the check outlasted our timeout, and other programs disturbed the first 10 s. From 107 s on, no second had over 6.2% late acknowledgements, but up to 44% of its landings were late. |
| 2e6b3dcc, with the kept scenes | AMD | 10.8; 13.1 | **3.0 s, 6.8 s** | **98, 2,359, 836** | 2% | Nine waits missed, two of them before the storm. The bots lagged 100 ms while 60% busy, so the host was slow and uneven. |

The same load takes 7.6 to 10.8 cores on these hosts, and the outcome follows that.
