# Failover gaps

## Problem

Writes must resume within 2 s of a fault, for every bot. The first two runs of `faults --scale 0.05`
had write gaps of 1.1 to 1.3 s after a kill, 1.5 to 1.8 s after a pause, mostly 2.2 to 5 s after a
partition, and once each 32 and 34 s. The simulator elects a leader within 0.9 s, so the time was
elsewhere.

## Changes

The first three were measured only together, and with the fourth, so none has a gain of its own, and
the figures before and after are not strictly comparable.

1. A cut-off node kept its players for at least 0.9 s. The link's silence timeout went from 800 to
   600 ms, and the gateway now sends them away as soon as it also sees no majority.
2. TLS handshakes got a fifth of a saturated loop, and a third of the players reconnect at once. They
   now get half.
3. A gateway kept reading from its own replica when only that replica had lost the leader. It now moves
   the feed.
4. The benchmark took a `STALE` update for a failed write, and kept the gap open until that bot's next
   update. That is the likely source of the half-minute gaps, which have not recurred in 15 runs.
   `test-changes.md` reviews this change.
5. The second step of a handshake queued behind the first steps of the whole rush. Running it at once
   took the longest gap after a kill from 1.04 to 0.75 s on the same five seeds, and after a cut-off
   node from 3.6 to 2.3 s. Other commits and another machine lie between those runs.

## What remains

- Nine of 40 partitions of a whole node still exceed 2 s, by up to 0.45 s. Those that follow another
  fault are the slow ones. Our guess is that players return to a healed node slowly, so the next victim
  holds half of them or more. Cheaper handshakes, or landings deferred behind reconnections, should
  close it.
- With one link cut, both ends keep their leaderships, because each still has a majority. Mailboxes and
  shard links between them stop, so cross-shard commands and syncs wait. Either a third node has to
  relay, or one end has to give up its leaderships and its players.
