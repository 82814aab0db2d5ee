# The cost of views

## Problem

With 18,000 players and 2,000,000 vessels on 16 nodes, views, scenes and the orbit index took about 4.5
of 13 cores. That projects to 15 at full size, or more, since matching grows with the square of the
players. The aim was 3. Nobody had run 5,000 pilots at one station.

Figures are shares of `perf` profiles of single runs, on machines that differ, unless noted. Several
changes landed together, so a change's own gain is that of the functions it touched.

## The gateway

`steady --scale 0.05`, on an 8-core machine under other load; 3 nodes before and 6 after. Microseconds
per delivery:

| work | before | after | change |
|---|---|---|---|
| in frames | 5.4 | 2.3 | the first three below |
| wake-ups between frames | 4.5 | 0.3 | surveys share frames; a burn keeps most distances |
| feed intake and eviction | 2.6 | 1.5 | fixed-layout records, one allocation, prefetching |

The intake figure before leaves out Protocol Buffers, whose frames the profiler could not attribute.

- **An update only moves a cursor.** Each delivery used to find the focus in a hash table, propagate
  both vessels, search the timeline and insert into a second table. Now the write hands the cursor its
  head, and a version that continues the previous one's motion is measured at the next survey.
- **Ranking reads one array.** A selection walked all candidates four times, through three pointers.
- **A burn does not void all distances.** Every new motion of the focus caused a full survey. Each
  distance now has a margin, of which the vessel may use half and the focus's path the other half.
  We first planned to compare the focus's *offset* from a reference. A focus that circles at a constant
  offset defeats that, so it is the length of the path.
- **Surveys and corrections share frames.** A vessel counted as near unless its version was recent, so
  every correction from the past woke its viewers at once. Of all frames, 31% now carry a reply, 62% a
  near update, 5% only a keepalive or chat, and 1.3% are caused by a survey. Only a longer delivery
  delay could save more. The price: the median `correction` wait rose from about 100 ms to 220 ms.
- **Prefetching across a batch of frames**, four pointer levels deep, took the step that loads cursors
  and versions from 0.43 to 0.09 µs per delivery.

## The data nodes

Microseconds per update, over all replicas. Before: 30,000 players, 1,000,000 vessels, 16 nodes. After:
21,000 players, 1,500,000 vessels, 12 nodes. Rows marked * grow with the number of players, so up to
30% of their gain is only the smaller run.

| work | before | after | change |
|---|---|---|---|
| indexing written vessels | 10.5 | 1.5 | Every query refreshed all vessels written since the last one, which was nearly every update. Each now keeps a band (a radial range and a plane), and a query refreshes only those that it meets. |
| matching against scenes * | 16.1 | 5.2 | Batches by altitude instead of by id, so that they read the same rows; 640 ms instead of 460; no test against a scene that is already met; coasting updates deferred too. |
| matching before a barrier * | 4.7 | 0.9 | The same bands, and a test against the named scene only. |
| scene queries of heads * | 5.0 | 2.9 | Recent heads grouped by altitude, and prefetched. |
| feeding members | 6.1 | 3.4 | Look-ups prefetched for a whole entry. There were also fewer gateways. |

## Storms

With every member of a shared scene as a candidate of every viewer, 5,000 pilots would make 25,000,000
cursors and 125,000,000 notifications a second (computed). Two ways out failed on paper. Small scenes
per viewer last about 3 s at 50 m/s, which is 1,000,000 members loaded a second. Letting far candidates
sleep still holds 25,000,000 of them. So a crowd's positions are bounded once per second and gateway,
and each viewer takes the few hundred members whose bounds are near it.

`view_benchmark`, one gateway of 16, per simulated second (two runs, with its three data nodes):

| pilots | deliveries | distance measurements | CPU, ms |
|---|---|---|---|
| 1,250 | 42,000 | 64,000 | 45, 47 |
| 2,500 | 83,000 | 108,000 | 128, 142 |
| 5,000 | 165,000 | 233,000 | 264, 373 |

The work is linear, and its cost grows a little faster as it leaves the cache. The benchmark misled us
all the same. The real scenario delivered 1,090 states per pilot and second, twice as many, and
saturated 16 cores. It has launches, docks and trades, and the benchmark has none:

- Each launch forced a whole survey, and any refresh between surveys counted the focus's own motion, so
  far vessels were delivered early. Without both, 1,000 pilots receive about 650 states a second each.
- Each two-vessel write loaded every timeline to look for events: 12% of the profile, and 1.3% with one
  flag per cursor.
- Each trade measured the station again and ranked all candidates. The pass over the view fell from 28%
  to 23% of the profile once an event that keeps the state was treated like a continuous update.

With 1,000 pilots and 300 traders on three nodes, which is as many pilots per node as at full size, one
checked run met every wait once the crowd had arrived; during the arrival, `landing` p99 was 113 ms and
`update_ack` 35 ms. A later run, with the machine busier, missed most waits. One run at scale 0.5 on 16
nodes (2,500 pilots beside 30,000 players) had a `landing` p99 of 129 ms, but the bystanders missed
`update_ack` (33 ms) and `update_delivery`. The run with 5,000 pilots was not repeated.

## Memory after an explosion

`explosion` ended at 1.18 times its first memory, which looked like a leak. A control run with the same
bots, who never split, grows just as much: 1,318 to 1,454 MiB (1.10) with the explosion, and 1,220 to
1,347 MiB (1.10) without, over 140 s at scale 0.05. The growth comes with time, not with subspaces.
CPU while split was 1.58 cores, and 1.61 in the control.

## Slices under saturation

A slice was 300 µs of wake-ups, or two scene loads per feed. In a run with 60,000 players the loops were
saturated, landings took 29 s, and views had only 12% of the CPU: a fixed slice per iteration is a low
rate when iterations are long. A slice now grows with the time that it has waited. The gain has not been
measured by itself.

## Not done

- **Sending only changed payload bytes.** It would save about 0.08 cores of copying and encryption at
  full size (estimated), and would have to read the previous version, which is not in the cache.
- **Slicing a listing page.** It needs the history, the gateway and the reply's encoding to yield. A page
  ends after 250 vessels instead, which the protocol always allowed.
- **Moving a feed without querying its scenes again.** Only writes since the old feed's last progress
  can add members, so the bands of recent writes could replace the query.

## Result

21.3% of 8.4 cores at 21,000 players, or 1.8 cores. That projects to at least 5 at full size: a third of
what it was, and **not the 3 that was the aim**. What remains is spread evenly: frames 5.2 points
(surveys 2.9), intake 4.3, matching 3.1, scene queries 2.7, feeding members 2.0, replay reads 0.9.

In one of 200 seeds, the comparison with a full scan reports a vessel missing for 1.05 s. It approaches
at 2.7 km/s, and two surveys in a row find it just beyond a cut distance that follows it. The view is
then right for less than the 50 ms between two samples of the test.
