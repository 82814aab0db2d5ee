# Baseline

The tag `baseline` is commit `181bbccfdeeab443c7ffcbb420cc9060ce57dba9`, the first at which this ran
for 60 s with no violation and with samples for every wait:

```sh
subspace-bench run scenarios/steady.toml --scale 0.05 --catalog active-satellites.tle --report report.json
```

That run shows correctness, not speed. Builds and other tests shared the 8-core machine (load average
16), so the three nodes got 1.2 cores. Every latency limit was missed, 12 of 23 logins were at first refused
with `OVERLOADED`, and the benchmark exited with 1 because the bots' p99 lag was 606 ms. A second
attempt, at load average 26, stopped in the ramp with 2,961 of 3,000 bots logged in. To compare a later
version, time the tag again on an idle machine.

| | |
|---|---|
| population | 3,000 players, 111,741 vessels, 1,003 subspaces |
| per second | 5,471 updates, 18,792 deliveries, 7,971 frames, 24.7 warp ends, 1.5 syncs |
| views | p50 22, p90 111, 15% of entries crossing, 4.9 live viewers per update |
| checked | 595,556 writes, 8,323 views (1,394 by full scan), 471 chat messages |
| violations | 0 |
| server memory | 1,153 MiB at the peak |

The last two columns are from an unchecked 20 s run of a slightly earlier build, at a load average of
about 8 and with a median view of 30. The server took 2.93 cores and the bots 0.96.

| wait (ms) | samples | p50 | p99 | earlier p50 | earlier p99 |
|---|---|---|---|---|---|
| `update_ack` | 328,480 | 557 | 2,097 | 18 | 47 |
| `update_delivery` | 1,601,469 | 803 | 3,670 | 65 | 115 |
| `landing` | 1,541 | 1,540 | 13,369 | 39 | 115 |
| `command` | 1,695 | 541 | 3,932 | 18 | 60 |
| `chat` | 72,420 | 1,245 | 4,456 | 86 | 143 |
| `chat_broadcast` | 32,974 | 1,180 | 4,981 | 96 | 135 |
| `replay` | 257,278 | 459 | 4,850 | 57 | 119 |
| `correction` | 366,601 | 819 | 3,867 | 61 | 176 |
| `login` | 23 | infinite | infinite | 60 | 2,687 |

## On the idle machine

The tag's server and that of commit 790d1b7, alternately under the same bots (`--server`), with
`steady --scale 0.05 --duration 15 --no-check` and seeds 1 to 3:

| | server cores | `update_ack` p99, ms |
|---|---|---|
| `baseline` | 2.79, 2.72, 2.77 | 24.1, 17.9, 22.5 |
| 790d1b7 | 2.67, 2.42, 2.52 | 19.5, 13.6, 16.9 |

A few minutes earlier, the full command at the top of this page ran on 790d1b7 with exit status 0, no
violation and every wait met, on 2.12 cores with an `update_ack` p99 of 8.7 ms. So this machine's speed
varies by more than the gain.
