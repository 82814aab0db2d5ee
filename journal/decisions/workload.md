# Turning the workload into bots

The reference workload is a list of averages: update rates, view sizes, viewers per update. The bots
must produce all of them at once, from real orbits, at any scale, without talking to each other.

## Views that stay full for a century

Random orbits give empty views. By volume, 900,000 vessels in low orbit put about 0.05 vessels within
25 km of a player, against a target median of 20. And subspaces are years apart, so a cluster that is
tight at one time is a ring at the next.

Vessels with exactly the same period keep their relative motion for ever. So each station has a
formation with its period, and crossing vessels are its orbit rotated about a line through the body's
centre. Rounding states to millimetres costs a few kilometres of drift in 50 years, which a test
covers.

Ships need the same care. An error of 1 m/s at the end of a burn is 3,000 km after a 12-day warp, and
every landing would be in empty space, which is far cheaper for the server. A burn therefore ends with
an impulse that matches the site's period to 1 mm/s: a ship is still there after a typical warp, and
gone after years.

First guess: a formation median of 11, plus a crew of 7 and a station, gives 20. Measured: 30. The
ships of earlier subspaces and of trailing groups are in view too. The formation median is now 4.

## Five viewers per update

The largest group has about 7,000 players. At one site they would make every view a storm. Groups are
divided into crews of 7; with solo players and small groups, that is 5 other viewers per update. The
pilot's own copy, replay, corrections and landings come on top, so deliveries per update are about 7.

Only the first crew of a trailing group shares a site with the group ahead. If every crew did, replay
and corrections would by estimate double the deliveries.

## Timing without coordination

Each update carries its scheduled send time in the 8 payload bytes that change. That alone hides
coalescing: at 20 updates/s the server drops about a fifth of all live deliveries in favour of newer
ones, and the dropped ones are those that waited longest. The tag therefore also carries the update
interval, and a viewer derives one sample for each sequence number that it missed.

Replay and warp landings start at a moment on the server's clock. A frame's own stated time would
leave out its whole delay, so each worker uses the least delayed frame that any of its bots received.
That frame still states the time of a committed entry, so it is late by about one commit. At first this
was left out, in the server's favour. The shortest round trip of an update is now added.

## Processes

Workers are forked, and report through shared memory: fixed-size histograms for each cohort and
segment. One histogram per second would have needed about 1 GB for ten minutes at full size, so
segments are cut only at windows, phases and faults.

At 3,000 players the bots took 0.96 cores for 23,000 frames/s on a loaded 8-core machine. A profile at
1,200 players showed 51% kernel, 18% OpenSSL and 23% the program, with no function of the bots above
1%. Their cost follows the number of frames that the server sends, not the number of deliveries.

A ramp of 1,000 logins/s on three nodes took about 45 s to get 3,000 bots in, most of it for the last
few hundred. At 100 per node and second 1,000 bots log in without delay, but 3,000 still took 35 s or more
while the machine was overloaded.

## The bots' own CPU

At 18,000 players the bots took 48 µs per received frame, which is 19 cores at full size; the aim was
10. The guess was parsing, copies and propagation. Together those are under a tenth of the profile. The
rest is the kernel, OpenSSL, and the first access to each of a dozen objects per connection, none of
which survives in the cache from one frame of a bot to the next.

Unrecorded runs beside 16 nodes, each row on another 32-core virtual machine, so differences under 15%
prove little, and the changes were not measured one by one:

| | players | µs per frame | p99 lag, ms |
|---|---|---|---|
| before | 18,000 | 48 | 1.5 |
| TLS records without OpenSSL's connection object | 18,000 | 41 | 0.3 |
| huge pages, a bot prefetched as one block, a poll every 0.5 ms, one CPU per worker | 18,000 | 24 to 33 | 0.4 to 0.7 |
| prefetching from socket to client | 30,000 | 27 to 30 | 1.6 to 2.4 |

The last row took the path from `recv` to the meters from 19% of the profile to 9%, which the totals
are too noisy to show. System calls are now 57%. Of those, 18 points are the acknowledgement that `recv`
sends for nearly every frame, because on loopback the bot's CPU also runs the server's side of it. At
27 µs the full size needs 11 cores before recording, so the aim is missed. Not tried: multishot receives
with io_uring (`epoll_pwait2` is 8%) and a timing wheel (the timer heap is 3%).

Huge pages needed more than the allocator's option. A forked worker inherits a heap whose pages
copy-on-write splits, so it runs on a new thread, and mimalloc must commit that thread's first segment
at once.

## An audit against the reference

Measured at 18,000 players before and 30,000 after, and scaled to 60,000:

| | reference | before | after |
|---|---|---|---|
| updates/s | 110,000 | 109,700 | 110,800 |
| live viewers per update | 5 | 5.1 | 5.0 |
| view size, median / p90 | 20 / 100 | 20 / 127 | 19 / 101 |
| crossing entries | 20% | 24% | 20% |
| warp ends/s | 500 | 483 to 519 | 511 |
| syncs/s | 25 | 30 to 33 | 20 |

Syncs come in bursts when a large group moves: another 24 s gave 53 a second. Their expected rate is 25.

"A fifth of view entries" counts vessels that enter a view. For a fifth of a view's *contents* to be
crossing, each site would need thousands of crossing vessels, and all sites more than the universe has.

**Definitions.** Only 2% of the unpiloted vessels had one. If all 2,000,000 did, an import would push 18 GB
through three logs for data that nothing reads. Now all 500,000 ships and stations have one, 4.2 GB, and
so does everything that is launched or shed during a run, which is what disk growth depends on. Imported
debris has none unless `debris_definition_share` is set. The contents were two random bits per byte,
which no compressor reduces more than 4 times. They are now one random block in eight, the reference's
bound. That halves the definitions' share of disk growth, with no change to the server.

**Logins** reused the account that had just logged out, whose shard state, subspace and scene were all
warm. Each bot now cycles through three accounts. More would take the vessels that the crossing orbits
need, since each account owns four.

**Import.** With 4 GB of definitions to generate, hash and encrypt, one operator connection was replaced
by up to eight processes. Each runs the whole generator and draws the contents of only its own vessels.
1,000,000 vessels take 14 to 19 s on 16 nodes. The burst showed that nodes keep their peak memory.

**Waits.** Three were measured more leniently than defined: p99.9 was judged over the run and not in each
window, a small global channel had the broadcast limit, and replay left out a commit. One was too strict:
updates coalesced just before a pilot slowed down were spaced at the new interval, which is the probable
cause of corrections that seemed 19 s late.

## Where the bots still differ

- Lighter: imported debris has no definition, and 320,000 accounts never log in.
- Heavier: each dock or trade launches and removes a small visitor, 25 more of each a second.
- Visits to stations skip the transfer flight. Most popular stations soon have a write from a late
  subspace, so many docks and trades end in `PARADOX`.
