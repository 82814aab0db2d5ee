# Stations of modules, and shops

## Problem

Docking to a docked module, docking a ship with a passenger and leaving a docked vessel all got `DOCKED`. And one trade a day ahead made a
station a `PARADOX` for every earlier buyer: 74,000 refusals in `combined`.

## Modules

1. **Nested docking.** Every module stays a vessel, with its own cargo and definition. But a position becomes a chain of reads, in views, listings,
   trades, detaches, four SDKs and the checker, and released clients would find no position for a visitor of a visitor. 30 modules would also take 30 of a view's 256 entries. Rejected by reading.
2. **Visitors that lend their ports to the host.** No new kind of removal, but a ship with a passenger still cannot dock. Rejected.
3. **Merging** (chosen). The visitor's half is an ordinary `WRITE_KIND_REMOVE` with a partner and a pair time. So history, feeds, views, the event stream's
   ledger and released clients needed no change at all.

The modules are a list in the host's attributes. Ports are numbered without gaps, so that `port_count` keeps its meaning and a merge after many splits does not exhaust
`max_port_count`; the price is that a split renumbers. A pose is relative to the module that has the port, so the server never composes rotations, which
all replicas would have to round alike.

A module has no payload, cargo or definition of its own. A version must stay below 29 KB for the largest view to fit a frame, and had 15 KB at the default limits; 48 modules with
names add 10 KB. That is why the default is 48 and not 64. Settings that an earlier release accepted must still open, so the frame check counts modules only once `max_modules_per_vessel` is set.
With raised view or vessel limits and that setting unset, a view of hundreds of maximal stations could therefore exceed a frame.

`Separate` was the obvious request for the inverse. But it needs the pilot, and carries two states that the client chooses. A module's owner is not the station's pilot, and
a docked parent has no state to write or to check a part against. So `Split` is a request of its own, and the server positions the part.

## Shops

1. **Offers outside history,** like settings. A price change would then reach every time at once. But the station's position is still needed at the buyer's time, and views would
   need a second channel for the offers. Rejected.
2. **A read through the mailbox.** A shard decides from heads alone, and the station's head may be in the buyer's future. Not possible.
3. **`HostReading`** (chosen). The gateway reads the buyer, its host, the station and the station's host, the last three at one time, and puts the result into the log.
   The purchase has that time as its stamp, so no value is read at one time and used at another.

The limit of this design: a change of the offers has the stamp of the station's head, and docks still move that head. Players behind it keep the old prices.

It is a `Purchase` and not a flag of `Trade`, because a released client would otherwise see offers that it cannot accept, and the scheduler treats the two differently.
The event names the station's version that was read, which gives the checker an exact witness.

## Suspending an offer

That limit let players behind the head buy a mispriced offer without bound.

| option | verdict |
|---|---|
| A version of the station at an earlier stamp | It rewrites history, which no write does. Rejected. |
| A list in the station's head, which the gateway also reads | The head may be in the buyer's future, or a removal that cleanup deletes, and the read would race with the change. Rejected. |
| A flag that stops all purchases at a station | It also closes the correct offers to all players in the past. Rejected. |
| A setting of (station, offer id), where station 0 is every station (chosen) | Settings already reach every shard through its log before the request returns, and are in backups. The decision is one comparison. |

One import can give a wrong price to thousands of stations, hence station 0. Requests add and remove single entries, because two operators who each replaced the list would lose one
suspension. The removal of an absent entry is refused, so a mistyped id does not report success. The code is `PERMISSION_DENIED`: with `NOT_FOUND` a client would
take the station or its view for outdated. No log before rules version 4 has a purchase, so replays need no new rule.

`RenameVessel.module_id` renames a module. It is behind `supports_modules`, since an earlier release logged an unknown field and renamed the vessel.

## Checks

The checker compares the ports before and after as sets of (occupant, contributing module, index), which share no logic with the server's renumbering.

Flight plans had made the checker skip any vessel with a leg that started within a frame's lag. It now takes each leg in effect within the lag as one possible location, as it does
for writes in flight.

## A wrong guess

The gateway polled the reads that wait for an earlier write in turn, four every 5 ms. That was enough for detaches, of which a vessel has one. Pipelined purchases
for one vessel wait for each other, so most polls went to reads that could not start. Now only the first read of each vessel is polled.

| pipelined purchases | before | after |
|---|---|---|
| 20 | 0.22 s | 0.13 s |
| 100 | 4.9 s | 0.74 s |
| 200 | 170 `UNAVAILABLE` after 5 s | 1.5 s |

## Results

Single runs at low priority on a saturated 32-core machine, so the latencies are upper bounds.

| run | result |
|---|---|
| `vendor` | 46,991 purchases from 500 subspaces, 46,979 of them behind a dock; no refusal and no violation. 1.03 cores for three nodes. `command` p50 15 ms, p99 229 ms, which misses its 100 ms. |
| `vendor` again, with suspensions built | 47,078 purchases, no refusal and no violation. `command` p99 43 ms. |
| `test_stations.py`, 500 subspaces a day apart | After one trade in the latest, all 499 other trades get `PARADOX`, and all 2,000 purchases succeed. |
| `game_rules --scale 0.01`, ten faults | No violation; 108 merges, 91 splits and 1,959 purchases checked. |
| The same with the stricter checker | No violation; 101 merges, 92 splits, 1,965 purchases and 3,906 plan updates checked. |
| The same with seed 2, twice | No violation. Its three `PERMISSION_DENIED` are true: the player does not own the vessel. They come just after a login, so a bot probably finishes the visit of its previous account. |
| The Python SDK of 3f07c25, watching a dock, purchase, merge and split | Its view stays complete, loses the visitor when the host gains the ports, and gains the part. |
| Simulator, seeds 1 to 160 | 159 pass, with 266 merges, 202 splits and 769 purchases checked. |
| Seeds 201 to 440, with authority and searches in the workload | All pass, with 375 merges, 268 splits and 1,046 purchases checked. |
| Seed 111 | Fails liveness: a landing took 1.06 s. With `max_view_size` 3 its scene's member limit doubled from 6 to 48, in four queries one after another. No new request is involved, but a split adds a vessel at the same position. |
| Planted bugs `merge_doubles_cargo` and `purchase_reads_the_future`, together | `conservation` in 10 and `no-future` in 3 of 20 seeds. |
| Planted bugs `refuse_reachable_state` and `sell_suspended_offer`, together | `true-refusal` in 6 and `write-rules` in 5 of 60 seeds. |
| Seeds 1 to 320, with suspensions and renamed modules | All pass but seed 130, which found [a stamp inside a warp](../bugs/read-in-the-last-millisecond-of-a-warp.md), and passes with its fix. |
| `ViewKeepsAVesselWhileItsLegStarts` | The previous checker accepts its faulty history; this one reports it. |
