# A sync by name landed in an event's former subspace

**Found by** an independent check of recorded requests against the promises.

**Symptom.** A node was paused, or its peer links were delayed by 350 ms. An operator moved an event from day 300 to day 30, or deleted it. A later
sync by name on that node landed on day 300, which cannot be undone.

**Cause.** The gateway resolved the name from its copy of the subspace directory. `is_directory_current()` measures when frames arrive, so
delayed frames satisfy it. Syncs to `latest` and `at_or_after_time` had the same defect, and so did [first logins](first-login-uses-partial-directory.md).

**Fix.** These syncs first pass a `DirectoryBarrier`: a linearizable query whose reply follows all earlier changes on the same link. A name needs
shard 0, which supplies the events; the other two need all shards. A gateway's concurrent syncs share one query per shard. No shard decision,
message or stored format changed. A sync to a `subspace_id` has no barrier, because the directory does not select its target.
Populations are still as old as each leader's last report, of which there is one every 250 ms.

**Cost.** One read of a leader before each such sync, or two if one is in flight. The latency was not measured.

**Tests.** The four `OutdatedDirectoryTest.Sync*` tests.
