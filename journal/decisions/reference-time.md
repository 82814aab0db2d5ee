# The reference time and lead limits

## Symptoms

- With three players in three subspaces, newcomers started with the one who was 700 years ahead: the
  directory broke ties toward the latest subspace, and nothing bounded it.
- A player 50 years ahead docked at an ownerless station and locked it. Without an owner there was no
  subspace to count from.
- An owned station refused a guest beside its owner, because it counted from the owner's last write to it.
- The cleanup floor stayed at 0 under recurring faults. The delay was the coordinator's soft state, and a new
  coordinator also waited 30 s before its first round. Both had to change; the samples are now in shard 0.

Tests: `reference_time_test.cc`, `lead_limit_test.cc` and `cleanup_floor_test.cc` in `tests/cluster`.

## The median

The subspace directory counts only online players, so one player at night would be the majority. Gateways
could merge samples and put the result into each command, but an update has no room for it. So the leader of
shard 0 merges 64 quantiles of each shard and commits the median to the shards that differ. Each quantile is the
earliest of its range, so the error is only ever toward the past.

A round needs every shard. Using those that answer was rejected: in a universe of three, two unreachable shards
leave the runner as the median. A fixed 30 s interval was rejected too, because a new universe would refuse docks
at its own stations for that long. The interval is 0.1 ms per account, from 1 to 30 s, and the first
`CreateAccounts` runs a round before it answers.

If the reference time is past a ceiling, a newcomer starts at the ceiling. Starting at the reference time, as
specified, would put them into the very subspace that the ceiling excludes.

## Reading the owner's clock

1. **Push each clock change to the owner's vessels.** A warp would write to up to every shard. Rejected.
2. **Send the request back to the actor's shard, to retry with the clock.** A later `ReleaseControl` would
   overtake the update that was sent back.
3. **Query from the deciding shard, only before a refusal** (chosen). A two-vessel write travels with the query,
   as it does for a carrier, so a station is never locked. A write to one vessel waits in an intent. The answer
   is remembered, so accepted writes cost nothing more. Where the owner is on the vessel's shard, as for every
   vessel that they launched, all of it happens in one command.

Requests that were held before the query was sent share its answer. Otherwise a refused pilot who sends faster
than one round trip would fill the intent's queue.
