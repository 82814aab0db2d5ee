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

## Checked runs with profile guidance

Commit 8b858dc9 on the Intel machine above, the fastest of these hosts, with nothing else of ours running. One run each, on 21 + 11 CPUs. The benchmark accepted both, and the checker found **no violation** in 397 and 386 million deliveries.

| loops | cores | GiB | bots' cores, p99 lag | write gap, view gap | the same after the return | degraded outside the fault | waits missed, worst window |
|---|---|---|---|---|---|---|---|
| bound | 8.34 | 16.9 | 5.3, 1.5 ms | 0.51 s, 3.4 s | 0.23 s, 1.8 s | 0.012% | p99 of `update_ack` 52 ms, `update_delivery` 109, `chat` 104, `landing` 1,442 |
| [unbound](../decisions/loop-stalls.md#unbound-loops) | 8.48 | 16.9 | 5.3, 1.4 ms | 0.54 s, 3.4 s | 0.22 s, 1.6 s | 0.073% | p99 of `landing` 836 ms; p99.9 of `update_ack` 139 ms |

The second run's two misses:

- **`landing`, in the last window only.** They are the [sleepers'](../decisions/replays-of-crowds.md#result). No other cohort's p99 exceeded 130 ms in any window.
- **One stall, 9 s into the run,** made 18% of that second's acknowledgements late. It was not traced.

Only the storm's crowd was degraded. The report does not say whether all of that fell within the machine's absence.

| threads of the bound run | count | cores | computing | kernel | disk | runnable | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 12 | 3.97 | 24% | 10% | 0% | 1% | 35, 39, 39% |
| main loops of data nodes | 3 | 1.10 | 28% | 10% | 0% | 3% | 41, 42, 42% |
| gateway loops of data nodes | 3 | 0.98 | 24% | 10% | 0% | 1% | 37, 37, 37% |
| scene loops | 3 | 0.81 | 26% | 2% | 0% | 2% | 27, 36, 36% |
| `store` | 3 | 0.38 | 13% | 0% | 0% | 6% | 19, 20, 20% |
| relays | 6 | 0.37 | 4% | 3% | 0% | 3% | 9, 11, 11% |
| `read` | 9 | 0.30 | 3% | 0% | 0% | 2% | 3, 12, 12% |

The loops mostly waited for work. No AMD host has run this build.

### Other scenarios on that host

Checked, with unbound loops, one run each, and no violation or degraded view.

| scenario | CPUs | cores | bytes per player and second | worst window's p99, ms: `update_ack`, `update_delivery`, `landing`, `chat` | result |
|---|---|---|---|---|---|
| `station_crowd`, 1,024 bots per UDP socket | 21 + 11 | 6.3 | 36,315 for the arrivals, once crowded | bystanders: 16, 86, 94, 52 | Every wait met, the arrivals' too. |
| `realistic --duration 60` | 16 + 16 | 9.4 | 1,537 | 15, 90, 100, 59 | Every wait met, `definition` at 52 ms. Compilers ran during its import. With bound loops it [missed two](../decisions/loop-stalls.md#unbound-loops) here, and [one on an AMD host](steady-cost.md). |

## Three alternating runs against the release

Commit 56e2b094 and the release, both from `make build` and under the bots of 56e2b094, on the same Intel machine, with 21 + 11 CPUs and 1,024 bots per UDP socket. The release had `--nodes 21 --no-check`.
These are all the runs, in their order. The benchmark accepted each, and the host withheld at most 0.01 cores. Other tests ran only during the read-back and check of the third and fifth, and the imports that followed.

| server | cores | GiB | write gap, view gap, s | worst window's p99, ms: `update_ack` | `update_delivery` | `landing` | `command` | `chat` | `chat_broadcast` | `replay` | degraded |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 56e2b094 | 8.45 | 17.2 | 0.52, 3.44 | 19 | 88 | 131 | 94 | 63 | 426 | 84 | 0.02% |
| 3f07c25 | 10.23 | 18.5 | 0.89, 4.35 | **35** | **135** | **885** | 98 | 94 | 434 | **106** | 0.10% |
| 56e2b094 | 8.89 | 16.6 | 0.75, 3.48 | 18 | 90 | 156 | 94 | 58 | 418 | 86 | 0.05% |
| 3f07c25 | 10.64 | 18.4 | 0.90, 4.52 | **38** | **119** | **1,343** | 98 | **102** | 434 | **102** | 0.20% |
| 56e2b094 | 9.09 | 16.6 | 1.03, 3.56 | 20 | 90 | 135 | 94 | 62 | 426 | 86 | 0.07% |
| 3f07c25 | 10.38 | 18.4 | 1.17, 4.58 | **36** | **131** | **885** | 98 | **102** | **524** | **113** | 0.18% |

**56e2b094 met every wait in all three runs, with no violation** in 396 to 399 million deliveries each. It took 0.83, 0.84 and 0.88 of the release's CPU. Only the storm's crowd was degraded, and only in the phase that ends 2 s before the machine returns.
The release missed four to six waits, and also degraded other cohorts and later phases. It did far better here than [on an AMD host](time-accounting.md), where both gaps were 39 s and its bots lagged, so the host, the cheaper bots and the
[flush before each run](../decisions/loop-stalls.md#writeback-of-other-programs-files) account for much of the difference from the early figures. **No AMD host has run this build.**

The waits are those of all players. The 20 sleepers alone had a `landing` p99 of **737 to 934 ms** in the window in which they first sync to the recorded storm, and of 111 to 176 ms in the next. The release's was 3.8 to 4.6 s in the first.

| threads of the last run of 56e2b094 | count | cores | computing | kernel | disk | runnable | busy: median, p90, worst node |
|---|---|---|---|---|---|---|---|
| gateway loops of gateway-only nodes | 12 | 4.53 | 30% | 9% | 0% | 2% | 40, 44, 44% |
| main loops of data nodes | 3 | 1.14 | 32% | 7% | 0% | 3% | 42, 44, 44% |
| gateway loops of data nodes | 3 | 1.10 | 26% | 12% | 0% | 1% | 41, 43, 43% |
| scene loops | 3 | 0.88 | 29% | 1% | 0% | 2% | 30, 37, 37% |
| `store` | 3 | 0.36 | 12% | 0% | 0% | 0% | 12, 14, 14% |
| `read` | 9 | 0.30 | 3% | 0% | 0% | 1% | 3, 10, 10% |
| relays | 6 | 0.27 | 2% | 3% | 0% | 1% | 6, 6, 6% |

A run of a8fddda0 with the stall probe, without profile guidance and before that flush, **missed five waits** after a log sync of 364 ms. [replays-of-crowds](../decisions/replays-of-crowds.md#result) has the two runs before it.

### Other scenarios of that commit

Checked, one run each, with no violation or degraded view. Both took more CPU than [at 8b858dc9](#other-scenarios-on-that-host), by 8 and 12%; we did not establish whether the code or the host changed that. `realistic` now runs on nine nodes instead of six.

| scenario | CPUs | cores | bytes per player and second | worst window's p99, ms: `update_ack`, `update_delivery`, `landing`, `chat` | result |
|---|---|---|---|---|---|
| `realistic --duration 60` | 16 + 16 | 10.1 | 1,533 | 14, 88, 106, 57 | Every wait met, `definition` at 36 ms. The gateway loops were up to 73% busy. |
| `station_crowd`, 1,024 bots per UDP socket | 21 + 11 | 7.1 | 36,570 for the arrivals, once crowded | bystanders: 16, 86, 100, 54 | Every wait met, the arrivals' too. |

Three unchecked runs of `crowd_overload`, side by side on one CPU each, kept the bystanders within the ordinary limits: their `update_ack` p99 was 18, 20 and 16 ms, and 1.2 to 1.6% of their view time was degraded.
At 16ea75fc, on an AMD host and without profile guidance, it was 40, 28 and 25 ms, with 121, 106 and 104 for `update_delivery`, and 176, 117 and 90 for `chat`.
