# Changing rules under a replicated log

## Problem

The first release had one format version and no notion of changing rules. A node that is killed leaves up
to 10 s of log after its checkpoint. Replayed under new rules, an acknowledged dock could become a refusal,
and replicas with different checkpoints would diverge. A malformed command was logged and skipped.

## Options

None was measured; they differ in what can go wrong.

1. **Require a clean stop before an upgrade.** A node that crashed, or was down at the time, still has a
   tail. Rejected.
2. **Log decisions instead of commands.** Replay then needs no rules, but the leader would have to decide
   before it commits, which is another architecture.
3. **Decide each command by its own version byte.** The first plan. It is not enough: an entry without
   commands also starts queued requests and expires outcomes.
4. **The version of the newest command is replicated state** (chosen). It needs no upgrade command, and
   costs an update one comparison.

## What was easy to miss

- State that no old decision reads must be gated too. One replica has expired an outcome before its last
  checkpoint, under the old program, and another does so during replay, under the new one. If the new
  program recorded the expired id, the two would differ.
- An outbox outlasts the upgrade, and its size feeds a decision. So messages are encoded in the version of
  the rules, and each states its own version.
- New fields follow a marker member instead of being wrapped in a type, so their users see plain values.

## Test

`tests/python/test_upgrade.py` opens a 25 kB archive that the release wrote. Its log ends with a dock 50 years
ahead at an ownerless station, a dock refused after the owner had synced, a sync past a ceiling and a ban during
a warp. The current rules would decide all four differently. It has one node, because a topology holds addresses.

## Named rules

By version 3 there were 49 comparisons with a bare number in 24 files, and nothing said which of them belonged
to one change. `Rules` now has one `bool` for each change, initialized from the version. A bit set indexed by an
enum would be 8 bytes instead of 36, but needs a second table for the versions; the struct is held once per shard.
The archive of 3f07c25 (23 kB) ends with docks that later rules may accept, a detach and an escaping vessel.
