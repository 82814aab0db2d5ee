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

## Full size

Ten minutes of `steady` have 66 million writes, about 360 million deliveries and 2 million vessels. By
extrapolation the record would have taken 16 to 18 GB, one client would have read everything back, one
thread would have loaded it, and the scan budget would have covered 50 views.

Sampling players or vessels would have been the least work. We rejected it: a lost write is rare, and is
what the check is for. Instead:

| change | before | after | measured on |
|---|---|---|---|
| zstd level 1 over the stream, with the receiver's part of a version last | 27.8 MB | 15.5 MB | the bots' streams of `steady`, scale 0.02, 40 s |
| A window of 2 MiB instead of 512 KiB | 21.5 MB | 19.6 MB | one stream of 3,600 bots, compressed offline |
| That window, microsecond times and motion as a difference | 15.5 MB | 12.3 MB | as the first row, with 11% fewer deliveries |
| A scan index: a shell and a slab around each vessel's whole history | 31 s | 1 s of CPU | the whole check of that run, 1,600 scans |

A window of 4 MiB gave 18.7 MB for twice the CPU. A dictionary of vessel ids was not tried, because it
adds a cache miss per delivery to the bots' loop; zstd finds the same repetitions on another thread. That
thread also writes, so a slow disk cannot block a bot. Past 256 MiB of backlog the record fails.

Recording costs 0.3 µs per delivery on the loop and 0.55 µs on that thread, frames and updates included:
5% of the bots' CPU. The read-back uses a client on every second core, and each stream is loaded on its own
thread. Every figure is one run on an overloaded 8-core machine:

| run | read-back | CPU of the check | peak memory |
|---|---|---|---|
| `writes`: 2.28 million writes | 4.4 s | 3.7 s | 761 MiB, of which 116 are the mapped record |
| 400,000 vessels, 7,000 scans | 17 s | 18 s | 767 MiB, of which 77 are the mapped record |

That is 300 bytes per write and 1.7 KB per vessel. Extrapolated to full size: a record of 9 GiB, 22 GiB of
memory, and under 10 minutes of CPU. Memory still grows with the number of writes.

## A second list of promises

A reviewer listed the promises again, from the requirements and the documents, and compared.

| promise | before | now |
|---|---|---|
| Acknowledged and seen writes survive; none is half-applied, repeated or rewritten | checked | |
| Time never decreases; nothing comes from the future; warps and syncs obey their parameters | checked | |
| Goods, ports and pilots are conserved; chat has one gapless order | checked | |
| A landing holds no vessel out of range | sampled | every landing |
| A landing reflects writes up to the end of its warp | up to the warp's request | up to 2 s before a `stop_time` is reached |
| A cut view holds the nearest vessels between landings | no | checked |
| Motion lags by 1 s at most | 6 s, and not under thrust | 1 s |
| Near updates and events arrive at once; tracking lags by 1 s | no | checked |
| A reader receives the last messages of a channel too | no | checked |
| A stamp is not before the last sync, nor too old | no | checked |
| Only the pilot's subspace writes; a trade matches an offer; no dock during a warp | no | checked |
| A refusal's reason is true | 3 codes | 14 codes |

docs/guarantees.md lists what remains unchecked. The new checks had these false alarms:

- We first allowed a near update 100 ms, and 26 of 200 seeds failed. That figure is a 99th percentile, not
  a maximum. The bound is now 400 ms, the limit at the 99.9th.
- Eight seeds still exceeded it. The five that we traced were moving replicas: a view then lacks a shard's
  writes for up to 1 s before it is marked incomplete. Such runs get the general bound of 1.4 s.
- A two-vessel write waits for the horizon, and so does tracking while a view is incomplete.
- A stamp from before a login can be invalid: the account was new, or its clock had stopped.
- A follower copies a warp that began earlier, so a dock just before the sync seemed to be within it.
- A vessel that cleanup has deleted yields nothing when it is tracked again.

They also found two bugs in the server:

- **A launch appeared up to 750 ms late** (9 of 250 seeds). If its stamp was a few milliseconds ahead of a
  viewer, the gateway took it for an approach by motion, which waits for a survey. The gateway now surveys
  at the stamp. `ViewerTest.ShowsALaunchPromptlyOnceItsStampIsReached` covers it.
- **A view stated a cut distance of 56 m, with members at 81 m** (1 of 60 seeds). The focus had moved by a
  step that was negligible for the old reach of 7.7 km, and the same selection shrank the reach. That code
  was rewritten meanwhile, and 250 seeds without faults pass on the new code. No unit test covers it.

## Crowds

**Problem.** The check of a 2.2 GiB record of a collapse had not finished after 12 minutes, with one thread busy.

A landing may reflect any write that is in flight, and a landing that takes a minute has hundreds per vessel. A scan
measured each of them against each of the focus's, for every vessel at the site. Finding them also stepped over every
version that an earlier subspace wrote later in the run.

| option | result |
|---|---|
| Scan fewer views, or assume that the server selected by the versions that it shows | Rejected: the first is weaker, and the second is not promised. |
| Measure one version of each vessel first | Chosen. That range lies within the exact one, which makes every rule stricter. So a pass is final, and only a failure needs the exact ranges. |
| Binary search over the earliest send time of each suffix of a history | Chosen. It finds the same versions. |
| Several threads per stream, each for some connections | Chosen. Each decodes the whole stream. |

On a 56 MiB record of `crowd_moving` in collapse, the three together cut the CPU time from 57 s at `-O2` to 17 s at `-O1`.
They were not measured apart, and the large record was not available. The rest is linear in scans times vessels at the site.
