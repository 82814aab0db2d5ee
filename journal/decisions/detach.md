# Detach

## Problem

`Undock` writes to the host. A guest who warped 31 days, or whose host flew ahead, could not leave.

## Reading the host

A shard decides from heads, and the host's head may be in the actor's future, so the gateway reads the host's
history. Reading first and submitting afterwards, as a sync does, lets the connection's next request overtake the
detach. Instead the request enters the log at once and waits in the player's queue, and a second command supplies
the reading. If the gateway dies between the two, the client's retry supplies it, or the request times out
without effect. A reading from another subspace, or of another host, is refused with `UNAVAILABLE`.

## Freeing the port

The answer travels through the host's shard, so a dock that follows an acknowledged detach finds the port free.

The obvious rule for forgetting a notice is wrong twice, and `tests/models/detach.pml` fails for both:

- **By stamp.** The host may be the visitor of a trade that was decided from a snapshot without the notice. The
  port would stay occupied for ever.
- **Once the visitor is no longer listed.** If it docks again, one event frees its port and occupies another, and
  the old notice would evict it at the next.

A notice is forgotten when the visitor is not listed, or docks again.
