# Scene loops

## Problem

A data node's one loop committed writes, and also refreshed tubes, matched, encoded and queried for every view. In `combined` it
was 95% busy, and after a node's failure writes waited 5 to 10 s. `src/scene` read the history synchronously in four ways:
`find_head`, `find_versions_in_memory`, the lazily fetched tubes of the orbit index, and a replica's times and intents. Its
invariants need all four to be exactly as old as the last write that it has seen.

## Options

Only the chosen one was built. The figures of the others are estimates.

1. **Share the head table under a lock per shard.** No copy and no second append. But a reader that is preempted with the lock
   stalls apply for a time slice, on machines that have more threads than CPUs. Reads would also be ahead of the stream, so each
   member would need a sequence number to skip writes, and the simulator could not see a missing lock.
2. **Ask the commit loop, and queue its answers with the writes.** Exact, and no copy. But every member of every scene is a look-up
   and a decode on the commit loop, about 50,000 a second in `steady`, and a crowd brings the old problem back.
3. **Queue pointers to versions.** It defeats the overwrite in place: two allocations per update on the commit loop, freed on another thread.
4. **A copy of the heads on the scene loop** (chosen). An update is 350 bytes appended to a flat batch, with the tubes that the writer has
   fitted. All other changes are closures in the same order. `src/scene` kept its logic: its `History` became a `HistoryReader`.

Packed heads, checkpointed runs and record caches are shared by pointer. The pointer to a packed head shrank from 16 to 8 bytes, which
pays for most of the second table. The closed tubes stay with the writer, since checkpoints journal them; each batch carries a snapshot.

Scene loops divide the shards. Dividing the gateways would make every loop apply and match every write. The price is that each loop queries every scene.

Two facts may not lag behind the writer, because the store does not: that a shard has been detached, and its cleanup floor. They are atomics, read after each job.

## Overflow

A first plan was to drop only the feeds, and let the copy catch up, since that is cheaper than apply. It leaves the queue of a hung loop without a
bound. The writer now suspends the loop's shards at 64 MiB, and later sends a new copy of one shard at a time. The reader keeps its
index, and marks the vessels that differ between the two copies as stale. Rebuilding the index instead would take about 10 s for 2 million vessels (an estimate).

Writing the test for a hung loop showed an older flaw: a feed that had left a stalled replica returned only after some route had changed. A remote feed
crosses two commit loops, so that now matters. The replica announces its scene loop's lag, and a gateway plans again after each move.

## Query workers

One thread ran all reads. A pool now does, with two priorities; bulk reads leave one worker to the others. The disk watchdog
follows the oldest running job, because with a sum over the workers its own probes would hide a hung read.

At first the workers searched only the past, and the scene loop all heads, because the flat table hides older entries of its vessels and keeps changing. In the three seconds
after a machine's failure, that search was 0.36 of the two scene loops' 1.66 cores. The flat table now lists its vessels in an append-only set, so a query names a prefix of it, and
copies nothing. With 1 million vessels and 75 queries a second, on a busy machine, the loop's `landing` class went from 430 to 363 µs per query (one run each). The work moves, and does not shrink.

## Late work

Matching and resumption became urgent when late, and a resumption that outlasted the match log queried all its scenes again, at ten times the cost.

- Matching is now always urgent, in slices of 2 ms, at a constant rate. A first version never caught up after a delay.
  The test of a node that runs 5 ms in every 305 ms then had 3,259 incomplete frames. It now catches up by at most one round.
- A resumption holds the blocks of the log that it needs, and the workers replay them against an index of its scenes alone.
  A first design ignored contacts until the feed had started, since the log has them. It was wrong: the matcher marks a reported vessel as
  settled, so a contact from before the resume timestamp that the old feed had not found would hide a later, real one. They are held instead.

## Feeds per write

A write visited every feed of its shard, and a cached 64-bit mask spared most of the look-ups. The members of one vessel are now a list across the feeds.

The first version prefetched only the head of each list. That was invisible in the node benchmark, whose sites each had one gateway, and
4% of the loop in `combined`. Each level of the lists is now prefetched in one pass.

## A queue that could not drain

A feed sent differences only while its queue was empty. Once one write had waited for credit, all later ones queued behind it and
went as whole versions, about six times the bytes, which kept the credit exhausted. The node benchmark showed this by accident: with shared
members and the largest window, it sent 218,000 versions a second of 309,000. A single waiting update now keeps its difference.
The encoding is wasted if a second write replaces the first, which costs 6% under a lasting overload.

## Not done

- **A time test in the matcher's filter.** A write affects no earlier subspace, so about half of the scenes are irrelevant. But a match visits
  62 blocks, of which 27 pass the plane, 9 the radius and 1.2 the phase. Times are mixed within a block, so the test would spare only the
  later stages: 1.5% of the loop by estimate. Shells are too small to split by time.
- **Keeping a scene across a short warp.** The workload's warps last 24.5 s at 10 to 100,000 times, so few end within a window of 100 to 150 s.
- **Feeds by pointer within a process.** Encoding a difference is 2% of the loop, and the gateway keeps that encoding for its clients.
  Serializing the feed's messages was not among the 58 largest entries of the profile.

The measurements are in [scene-loops](../measurements/scene-loops.md).
