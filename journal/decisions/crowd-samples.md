# Samples instead of cursors for the far members of a crowd

## Problem

`storm` at full size saturated 16 cores, which hid how much it adds. So we ran its 5,000 pilots and 500
traders at full count beside a tenth of `steady`: 16 nodes on 16 cores of a 32-core machine, unchecked.
**The storm added 6.4 cores**, twice what the saturated run had suggested.

## Roofline

These are estimates, from unit costs in that profile.

| work | count per second | cores |
|---|---|---|
| deliveries: 5,000 x (32 x 5 + 224), each a read and a copy of 210 bytes, 100 ns | 1,920,000 | 0.2 |
| frames of about 7 KB, too large for a datagram: 12 µs of TCP, and 600 MB/s to encrypt | 75,000 | 1.2 |
| intake: each update reaches all 16 gateways, 1 µs | 400,000 | 0.4 |
| updates on three replicas, 30 µs | 25,000 | 0.75 |

That is about 2.5 cores. The server sends 2,800,000 deliveries, because its near set has 40 vessels and
its surveys are under 830 ms apart. Viewers took 2.9 cores where the table has 0.2.

## Change

Every member near a view was a candidate. Each write notified its cursor, and each dock at the station
ranked all candidates again. Now a survey reads the far members straight from the shared timelines, and
keeps them as a sorted array that ranking only bisects. Anything irregular stays a candidate, so the
rules for docks, gaps and the horizon are still written once.

Cores in one run before and one after, on two machines whose bots ran at about the same speed. Each
pair is the arrival, then the crowded phase.

| function | before | after | change |
|---|---|---|---|
| `examine_candidate` | 0.68, 0.43 | 0.22, 0.16 | samples |
| `follow_crowd` | 0.84, 0.35 | 1.09, 0.80 | their price: the survey now happens here |
| `select_view` | 0.51, 0.52 | 0.28, 0.24 | fewer rows, and free rows are compacted |
| `mark_event_candidates` | 0.13, 0.13 | 0.06, 0.06 | the same |
| filtering bounds | 0.11 | 0.08 | SIMD, although it reads two slices at every survey |
| all of `append_output` | 3.25, 2.94 | 2.73, 2.40 | |
| `on_wake` | 0.79, 0.12 | 0.55, 0.12 | samples; and a feed's progress no longer makes pending landings update their geometry |
| feed intake | 1.00, 1.22 | 0.86, 0.92 | fewer cursors to notify; bounds extrapolate instead of propagating |
| the whole server, above its load before the storm | 6.3, 6.4 | 5.4, 4.8 | includes faster encryption and sends, which landed meanwhile |

That run now meets every wait: `landing` p99 fell from 164 to 100 ms, and the bystanders' `update_ack`
from 40 to 20 ms. In `view_benchmark`, which has no docks, a delivery's share of its frame took 499, 722,
563 and 545 ns before, and 296, 538, 471 and 416 after, alternately on a loaded 8-core machine. Its
total time fell in only two of those four pairs.

**At full size the storm still fails.** The load before it was 14.1 cores, the server saturated, and
the arrivals' `landing` p99 was 5.6 s. The bots took 10.8 of their 16 cores with a p99 lag of 6 ms, so they are not
the limit.

## Wrong guess

We expected to save 2.7 cores and saved 0.8. We had pictured a view of 256 pilots. But the arrivals
keep their focus on the station, around which the idle traders and debris lie, and a vessel with no
recent update cannot be a sample: its next write may be a correction, which has to hurry a survey. In a
small overloaded run, a view had about 270 candidates and 80 samples. The traders' events alone cost
0.17 cores of look-ups, since every viewer reads each of them.

## Bugs that a denser test found

`CrowdFullScanTest` has 200 pilots among 240 vessels. It now passes 200 seeds.

- A sample whose departure was not yet staged stayed in the view if it was dormant in the next scene.
- Without samples too: a data node delayed every update stamped before a scene's window by 500 ms, but
  a gateway hurries only those that are 2 s old. In a new scene, an update in between lagged 1.3 s.
- Without samples too: after a feed moved, a two-vessel write waited for a survey and then 350 ms for the
  crowd, in a view marked complete. That view is now incomplete after 50 ms. Outside a crowd the same
  sum is possible if a fetch takes over 170 ms; no test has shown it.

## Not done

- **Idle vessels as samples**, with corrections in the crowd's log and positions shared per slice.
- **Payload patches in views.** A record would shrink from 210 to about 90 bytes: an estimated 0.4 cores.
- **Moving a crowd's players to few gateways**, which would divide the intake.
- **One assembly for all viewers of one focus.** It would suit this scenario, and no crowd whose pilots
  look at their own ships.
- **Landings before surveys under load.** At 3 cores above capacity, no order meets the waits.
