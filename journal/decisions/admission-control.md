# When to refuse a login

## Problem

A node refused new logins while its loop was over 95% busy and its timers ran 3 ms late. In `overload` at
scale 0.12, three nodes on three cores refused 860 logins and still ended with all 10,800 players online.
Landings took 30 s, and clients that heard nothing reconnected 680 times a second. A record check of
another run competed for the same cores, so the figures overstate it. But a plain ramp to 9,600 players
also completed, with the three cores saturated from 8,300 on.

The likely cause is that deliveries and landings are sliced: they fall seconds behind while each loop
iteration stays short.

## First attempt: thresholds

- Late acknowledgements also count as overload: over 2% later than 25 ms, in most recent 250 ms
  intervals. In two runs at 30,000 players, an `update_ack` p99 of 34 and 47 ms went with an
  `update_delivery` p99 of 135 and 205 ms, so that threshold should act before a wait doubles. It needs
  high utilization too, so a slow disk alone locks nobody out. It has hysteresis, because refused
  clients retry.
- The SDKs wait 3 s longer after each refusal, up to 24 s. At a fixed 3 s, 30,000 refused players would
  make 13,000 handshakes a second.

The second experiment compared `overload_utilization` of 1,
0.95, 0.85 and 0.75 at scale 0.095, which had been at capacity on the first machine. On this one, 8,550
players took 2.1 of 3 cores, and no setting refused anybody. That shows only that 0.75 causes no false
refusal there.

Two runs on 16 nodes show that the rule is not enough:

- At 0.8, 36,000 players with an `update_ack` p99 of 80 ms were joined by 13,000 more, and the cluster
  collapsed. The loops use about 0.75 of their cores at capacity, so the threshold probably acts only past it.
- At 0.65, the initial logins of 33,000 players slowed from 23,000 on, and the last few never got in, so
  the measurement never started.

A threshold on utilization fails in both directions. A node should rather admit at a rate that shrinks
with its headroom. Recovery needs more: with 60,000 players on 16 cores, the profile was led by
cryptography, presumably handshakes of clients that had heard nothing. Slices of frames now grow when they
start late, so that keepalives are not starved; the first run above already had that change.

## Which signal

A temporary probe logged each node's figures once a second, on nine nodes. The delay is that of an 11 ms
timer. Means over the nodes, from two runs:

| players per node | loop utilization | timer delay, ms | acknowledgements over 25 ms |
|---|---|---|---|
| 700, with 100 logins a second | 0.42 | 0.23 | 0.2% |
| 2,400 | 0.56 | 0.4 | 0.2% |
| 2,933 (`update_ack` p99 29 ms) | 0.66 | 0.55 | 0.4% |
| 3,600 (p99 90 ms) | 0.89 | 2.2 | 20% |
| 2,230, with 100 logins a second | 0.80 | 1.4 | 7% |

The mean utilization never reached the old threshold, even with a p99 of 170 ms. The delay has a knee where
the waits have theirs, and it includes the cost of the logins themselves, so a rush slows itself down. It
became the **pressure**.

- **A rate, not a switch.** The load of a login arrives over seconds, so the rate is quadratic in the headroom.
- **Departures return tokens.** `steady` has 240 logins in a window, so three refusals miss its wait. A
  full node therefore refuses only growth.
- **The upper quartile of the data nodes** also limits each gateway. The maximum would let one slow node
  close the cluster.
- **The node schedules retries** (`retry_after_ms`), and refuses before it redirects, so a refusal costs one
  handshake. A login queue on open connections was rejected on paper: its keepalives cost as much as a
  handshake every 10 s.

These four have no measurements of their own.

## Amplifiers

The collapsed run with 60,000 players had 6,600 reconnections a second, and a landing p50 of 29 s.

| cause | bound |
|---|---|
| Keepalives queued behind deliveries, so clients left nodes that were only slow | An overdue keepalive is sent at once. After a late frame, a client waits four times as long. |
| A ClientHello that arrived after the accept was taken for the cheap second step, and bypassed the handshake budget | It is queued. |
| Clients that had timed out in the handshake queue were still served | The socket is checked first. |
| An iteration read at most 512 sockets, so peer links waited for several | 4,096 |
| A feed that lagged 1.5 s moved, and reloaded every scene on a node as busy as the last | Only a stalled feed moves; one that advances stays for 30 s. |

`steady` on six nodes for 12 s with admission off, one run each. The first two rows used the new SDK. The
third ran on another machine, and with faster frames and writes, so not all of its gain is from these bounds.

| server | players | feeds opened per gateway | reconnections/s | `update_ack` p99, s | `update_delivery` p99, s |
|---|---|---|---|---|---|
| before | 28,800 | 18 | 3.9 | 5.1 | 19.4 |
| keepalives and handshakes | 28,800 | 16 | 0 | 1.6 | 13.1 |
| also polling and feeds | 30,000 | 2 | 0 | 0.52 | 0.57 |

We had expected reconnections to be the whole cause. Without them, feed moves alone raised scene queries
from 200 to 1,400 a second and node. The feed change is part of the commit "Poll all ready connections in
one iteration".

## Calibration

| pressure 1 at a delay of | retries per second | outcome |
|---|---|---|
| 0.8 ms | the admission rate, at least 25 | 36,000 players on 16 nodes took 57 s to log in instead of 23. At first, refusals outnumbered admissions. |
| 0.9 ms | half of that, at least 25 | On nine nodes, a backlog from the first 12 s returned over 70 s to nodes that were 40% busy. Then 1.44 times the base load was admitted, with an `update_ack` p99 of 62 ms. |

So retries now get a share of the headroom, and the limits are lower.

Three variants then ran side by side, each with 20,400 players on six nodes. All reached the experiment's
time limit before they reported waits, because the initial logins took too long.

| variant | initial logins | players per node during the rush | acknowledgements over 25 ms, at the gateway |
|---|---|---|---|
| 0.75 ms or 93% busy | 130 s | 3,400 to 3,650 | 0.3 to 1.4% |
| the same, probing with a bulk timer | 120 s | 3,400 to 3,510 | 0.4 to 3.3% |
| 0.5 ms or 86% busy | 92% after 170 s | | |

In the first 20 s, loops that were only half busy had a pressure of 0.7, with peaks of 1, presumably from
the handshakes and from background work after the import. They gave most clients a late retry time, and
then waited for them with little load. `overload_utilization = 0.7` would probably avoid that, since full
nodes were over 0.72 busy; so would a limit on the retry delay that grows with the duration of the
overload.

The default is now 0.75, and no retry delay exceeds 40 s; the two were measured together. On a fast host,
45,000 players then logged in within 25 s and 60,000 within 45 s, against 25 s with admission off. On a slow
host, 52,233 of 54,000 were online after 190 s, with 14.7 of 16 cores busy.
