# When to refuse a login

## Problem

A node refused new logins while its loop was over 95% busy and its timers ran 3 ms late. In `overload` at
scale 0.12, three nodes on three cores refused 860 logins and still ended with all 10,800 players online.
Landings took 30 s, and clients that heard nothing reconnected 680 times a second. A record check of
another run competed for the same cores, so the figures overstate it. But a plain ramp to 9,600 players
also completed, with the three cores saturated from 8,300 on.

The likely cause is that deliveries and landings are sliced: they fall seconds behind while each loop
iteration stays short.

## Changes

- Late acknowledgements also count as overload: over 2% later than 25 ms, in most recent 250 ms
  intervals. In two runs at 30,000 players, an `update_ack` p99 of 34 and 47 ms went with an
  `update_delivery` p99 of 135 and 205 ms, so that threshold should act before a wait doubles. It needs
  high utilization too, so a slow disk alone locks nobody out. It has hysteresis, because refused
  clients retry.
- The SDKs wait 3 s longer after each refusal, up to 24 s. At a fixed 3 s, 30,000 refused players would
  make 13,000 handshakes a second.

## Still open

The second experiment compared `overload_utilization` of 1,
0.95, 0.85 and 0.75 at scale 0.095, which had been at capacity on the first machine. On this one, 8,550
players took 2.1 of 3 cores, and no setting refused anybody. That shows only that 0.75 causes no false
refusal there. The default stays 0.95, which may be too high for a loop that shares its core with its
background threads.

Two runs on 16 nodes show that the rule is not enough:

- At 0.8, 36,000 players with an `update_ack` p99 of 80 ms were joined by 13,000 more, and the cluster
  collapsed. The loops use about 0.75 of their cores at capacity, so the threshold probably acts only past it.
- At 0.65, the initial logins of 33,000 players slowed from 23,000 on, and the last few never got in, so
  the measurement never started.

A threshold on utilization fails in both directions. A node should rather admit at a rate that shrinks
with its headroom. Recovery needs more: with 60,000 players on 16 cores, the profile was led by
cryptography, presumably handshakes of clients that had heard nothing. Slices of frames now grow when they
start late, so that keepalives are not starved; the first run above already had that change.
