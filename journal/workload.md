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

## Where the bots are lighter than a real game

- Only stations, players' ships and 2% of the other imported vessels have a definition. All of them
  would be 18 GB per replica that nothing reads. Every launch and separation has one.
- A new login reuses the account that logged out. The other accounts exist, and stay offline.
- Visits to stations skip the transfer flight. Most popular stations soon have a write from a late
  subspace, so many docks and trades end in `PARADOX`.
