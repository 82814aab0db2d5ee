# An independent record checker

**Problem.** Tests that are written beside the server share its assumptions. We wanted a verdict on
whole runs, real and simulated, from code that knows only the protocol and the documents.

## Options

- **A general linearizability checker** searches for an order of operations. We did not try one: the
  protocol already gives every version and chat message a sequence, so the order can be read back and
  the check is a comparison. Only requests of unknown outcome need matching by content.
- **Checking online, in the bots,** cannot tell whether a seen write survives, or which vessels a view
  lacks.
- **Recording raw frames** would cost at least 70 MB/s for the payloads of 550,000 deliveries a second.

## Choice

Clients record digests, about 20 bytes for a delivered version. An operator client then reads everything
back. The first pass over the record builds each vessel's history from requests, acknowledgements and the
read-back; the second compares every frame with it, one thread per stream. Deliveries never stay in
memory, but every write does.

A view is checked against a set of candidate versions for each vessel: from the newest that was
acknowledged before the view's cause, to the newest that was sent before the view arrived. A vessel must
be shown if all candidates are in range, and must not be if none is. The counts `required_view_entries`
and `optional_view_entries` show how much that leaves undecided: 1.5% of the entries in `steady` at scale
0.02, and 16% in 100 simulated runs, where writes race on purpose. That `steady` run, with 124,000 writes
and 477,000 deliveries, made a record of 29 MB.

Each unit test runs on a correct history and on one with a single fault, and names exactly the
guarantees that the second must violate.

## Wrong guesses

The simulator exposed these false alarms:

- A warp requested later was taken for the cause of a landing.
- A warp whose `stop_time` passes during its start delay changes no clock.
- The scan's filter compared vessels with the first candidate state of the focus, which may have escaped
  to another body.
- A forward clock step can outlast `request_retention_ms`. A retry after that is now a second request.
- A retry can cross the erasure of its account, and run at an earlier time.
- The lead limit applies to a write's stamp, not to the writer's subspace.
- Cleanup can delete a removed vessel between two pages of the read-back.
- Of two overlapping joins of a channel, the first one's delivery used up the second one's start.

At first, views between landings were scanned without a filter: 4,260 scans of 40,000 vessels, half of
them such views, took 131 s of CPU. Now every scan skips orbits whose plane or radial range cannot reach
the focus, and views of a thrusting focus are not scanned between landings: 3,308 scans of the same record
took 53 s. Both were measured once, on an overloaded 8-core machine.
