# Bounding a node's memory in bytes

## Problem

Under a cap of 1 GiB, 100 launches of 4 MB aborted a node, and again at each restart. So did 33 launches of 300 KB a second
with one node down, 128 unfinished uploads, or 80 clients that stopped reading. Every bound was per group or per connection,
and a node has 96 groups and thousands of connections. Nothing bounded the log that a restart reads: compressible definitions
never fill the store's write buffer, so it was flushed only every 10 s. The replay then rewrote all unapplied entries at
each of its checkpoints.

## Design

One pool for everything would let unread replies stop the log, so there are five fixed shares (`docs/limits.md`).

- **Log.** Refusing all entries at a limit can deadlock: three leaders fill up with entries that the other two do not take.
  A follower therefore refuses only for committed entries, which it frees alone. Each group has a reserve for its updates.
- **Input.** Counting bytes as they arrive can deadlock too, with every upload half done. A frame reserves its whole size first.
- **Output.** A read reserves an upper bound. A closed connection's queue counts until its transport has given up.
- A request takes at most half of what is free. With a plain queue, stalled 4 MB uploads would hold up every 100 KB craft.

An upload that waits for more than 10 s would have been refused for its stamp. So would any large craft on a slow link, already.
The stamp's age now allows for the definition at the minimum upload rate.

## Measurements

100 launches of 4 MB through one of three nodes. The figure is that node's `VmData` in MiB, which the cap applies to; an idle
node has 150. Single runs, with the changes added in this order.

| change | compressible | random | random, one node down |
|---|---|---|---|
| Budgets that add up to 512 MiB | 909, 843 | | |
| Exact input buffers; large calls wait for a congested link | 669 | 959 | |
| Large commands wait for the store's queue; less retention | | 873 | 1,005, 961 |
| No spare capacity in calls (and `cache_oblivious:false`, which Debian's jemalloc turned out to reject) | | | 907, 923 |
| Budgets that add up to 384 MiB | 503 | | 779 |

**A wrong guess.** We expected memory to follow the budgets. With 57 MiB of input and 31 MiB of log and proposals, the node had
475 MiB resident: each buffer on the way grew by doubling, the node's link to itself included. In the run of 961 MiB, only 516 were
ever allocated at once. The rest was thread stacks, and free extents in each thread's arena.

Unread chat pages took the channel's leader to 639 MiB although the gateway reserved only 64: a page of 2 MB exists there
several times. Gateways now read 100 messages at a time, and the leader stays at 245.

With the budgets lifted, the tests for the absent node and the unfinished uploads abort a node again.

## What it costs

- A replica that is absent for long needs snapshots sooner: a node retains 130 MiB in all, where each group had 16.
- Above 13 MB/s of log, checkpoints come early. In two pairs of small `writes` runs on a busy machine, an interval of 3 s took 11.5 and
  14.4 µs per update, against 9.0 and 12.0 for 10 s. `writes` saturates far above that rate, so its scenario raises the budget.

## Bug: a hot station stalled

**Symptom.** `hot_spot` had a `command` p99 of 934 ms at 35,000 decisions a second, where 0.1.0 had 98.

**Wrong guess: more CPU per decision.** At a tenth of the scale, applying entries took 15.8% of a CPU, and 16.4% in 0.1.0.

**Cause.** Checkpoints started early at five eighths of the committed budget, and leaders stopped at six. The station's shard filled that
eighth faster than its own checkpoint could finish. The event stream made that checkpoint longer, by parsing all ports twice per trade.

**Fix.** A group that alone holds an eighth is checkpointed, and the event stream parses only the cargo. The two were not measured apart.
The test is `HotGroupIsCheckpointedWhileItCanStillProposeFourTimesAsMuch`.

Three nodes on three CPUs of a busy 8-core machine, with data in memory and 14,000 decisions a second, one run each:

| | `command` p99 of the worst phase, ms | waits for the log budget on one node | peak memory, GiB |
|---|---|---|---|
| 0.1.0 | 80 | | 1.4 |
| before | 901 | 1,305 | 2.0 |
| after | 90 | 0 | 1.3 |

## Definitions

A gateway looks up the vessel at the player's time, and only then consults its cache, by that version's hash. A miss thus takes two
round trips. Sending small definitions with the look-up would save one, but they would then never be served from the cache.
The size is known before the content is, so the reservation and the charge are exact.

## Idle chat channels

Found by reading: a gateway dropped a channel's old messages only when the next one arrived, so 64 joined channels could keep 32 MB
for ever. A timer now drops them. The test is `GatewayHoldsNoMessagesOfAChannelThatHasGoneIdle`.

## Not bounded by this

[These were examined later.](../bugs/buffers-without-byte-bounds.md)

- Mailboxes are bounded per pair of shards, not per node.
- A connection holds up to about 64 KiB of input and 32 KiB of output outside the budgets.
- Enough accounts that transfer just above the minimum rate keep other large transfers waiting.
