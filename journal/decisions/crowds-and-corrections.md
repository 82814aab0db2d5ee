# Crowds, corrections, and work that need not happen

## Problem

After [../measurements/view-cost.md](../measurements/view-cost.md), views and scenes took 3.1 of 14.0 cores with 42,000 players, and
2,500 pilots at one station added about 2 more. The aim was to halve the first figure, by finding work
whose result no player receives. **That aim was missed: there is little such work.**

Each comparison below is one run of two 8-node clusters side by side on a 32-core machine, unchecked,
with a 6 s profile. The sides were not swapped. Both were loaded beyond the `update_ack` wait. Functions
that had not changed differ by up to 10% between the sides.

## Counts

`steady --scale 0.35` (21,000 players, 38,600 updates/s), from temporary counters, per second:

| what | count |
|---|---|
| written versions received by gateways | 192,000 |
| of these, live and shown by some viewer | 173,000 (90%) |
| corrections that some viewer shows | 10,000 |
| shown by nobody | 8,000 |
| versions fetched for replay, and sent with contacts | 11,600 and 2,300 |
| deliveries | 235,000 |
| scenes opened, for 175 warp ends | 185 |
| surveys, and distances measured | 38,000 and 208,000 |
| queries of the scene index | 43,000, each of 21 blocks and 2.6 candidates |
| contacts that they report | 3,000 |

We had guessed that gateways receive many versions for nothing: crossing vessels stay members for a
whole window, and a burn sweeps through scenes in the future. They are 4%.

The count that matters is another. **A received version serves only 1.2 deliveries**, because the five
viewers of an update are on different gateways. So intake, the member table and a scene's matching are
paid per viewer. Putting a group on one gateway would divide them by up to five. It was not tried,
since it changes where players and their vessels are placed.

## Crowds

`storm --scale 0.2` with 2,000 pilots and 200 traders, in cores:

| function | before | after | change |
|---|---|---|---|
| `select_vessels` | 0.280 | 0.126 | One pass without branches sets aside the rows that are over 2% from the last cut and on the right side of it. It used to make three passes over all rows. |
| `require_dependents` | 0.110 | 0.035 | Each dock at the station loaded every candidate and its versions. It now reads a list of the required ones, and a flag per row for hosts. |
| `examine_candidate` | 0.230 | 0.176 | No continuity test for a vessel that is measured anyway, no expiry for one under thrust, and surveys within 830 ms instead of 750. |
| `select_near_set` | 0.052 | 0.026 | One pass instead of three. |
| `mark_shifted_candidates` | 0.018 | 0.011 | The minimum is kept in a register. |
| all work of viewers | 1.50 | 1.16 | |
| the whole server, once the crowd has arrived | 6.61 | 6.29 | |

The bystanders' `update_ack` p99 fell from 90 to 46 ms during the arrival, and from 66 to 46 ms after it.
Both sides still miss it. `view_benchmark`, which has no docks, counts 6% fewer deliveries and 10% fewer
measurements from the longer survey delay; its times overlap (283 to 337 ms before, 269 to 322 after).

Ranking is still per viewer. Every pilot has another centre, and so another nearest 256; only the bounds
of positions and the encoded versions are shared.

## Steady traffic

`steady --scale 0.35`, in cores:

| function | before | after | change |
|---|---|---|---|
| `FeedServer::prefetch_vessels` | 0.042 | 0.023 | `IdMap`: the slots of all feeds are requested before any is read. |
| `VesselCache::prefetch_runs` | 0.080 | 0.063 | The same table. |
| passing a barrier | 0.031 | 0.017 | It flushes the members of the scenes that it names, instead of searching all pending corrections. |
| sending corrections | 0.008 | 0.005 | Every 500 ms instead of 250, and a survey within 330 ms instead of 400. |

Together that is 0.05 of 6.05 cores, which the server's total does not resolve (6.09 after, with the
counters compiled in). The last row raises the `correction` p99 from 590 to 754 ms, and lowers its
median from 209 to 184 ms.

## What failed

**Reusing evicted versions' memory** for the next ones, which should have been in the cache: decoding rose
from 0.033 to 0.058 cores, and applying writes did not fall (0.106 and 0.114). Committed and reverted as
"Reuse the memory of evicted versions".

**Matching a head with a margin of 200 m**, which would spare the second index query, that of its
deferred updates. That query reads only a quarter of the blocks, and scenes opened meanwhile would
still need it. Estimated at 0.5% of the server, and not built.

## Why frames are sent

The same counters, by the most urgent content of each of 138,000 frames a second:

| content | share |
|---|---|
| a reply | 28.4% |
| a live update of a near vessel | 60.8% |
| nothing of the view: chat, a clock or a keepalive | 6.7% |
| a replayed state | 2.3% |
| a correction | 1.0% |
| an event, an entry, a departure or a tracked vessel | 0.8% |
| only the player's own vessel, or only a far one | under 0.1% |

So only the delay of live updates matters. It now counts from the log entry (82 ms) rather than from the
arrival at the gateway (62 ms), and a replayed state's from its stamp. The run that compared the two
stalled on both sides (`update_ack` p99 of 401 and 623 ms), and showed no saving: 138,200 frames a second
before and 141,500 after, for 3% more deliveries. Two later clusters with the new rule sent 137,800 and
138,000, with an `update_delivery` median of 74 to 76 ms and a p99 of 109 to 111, while `update_ack` had
33 to 40. We have not shown that it shortens the tail.
