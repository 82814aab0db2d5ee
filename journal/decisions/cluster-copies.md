# A copy of a cluster beside the original

**Problem.** A started copy of the data directories has the original's cluster id, and so its prefix in the bucket. Each sweeper deleted
what its own catalog did not name: the other's new uploads, and shared segments that it had rewritten. Only a warning in the manual
stood against that.

| option | why not |
|---|---|
| A new prefix for each start | Does not protect the segments from before the copy, which both need and either may rewrite. |
| Tie the directory to its inode or machine | Disk snapshots keep both, and a moved directory would stop deletions. |
| Watch the registrations under `nodes/` | An empty or old disk cannot tell its predecessors from a copy. Once the original paused, the copy would go on. |
| A lease that the running cluster renews | The same: the copy would take over during the original's maintenance. |
| Markers of committed revisions | Chosen. |

**Design.** The catalog stores a tag for each revision, so every replica can tell whether a marker `(revision, tag)` is from its own history.
Markers are written only after the commit, so no crash, late put, deposed leader or lost disk creates a foreign one. Nobody deletes a foreign
marker, so the state outlasts outages of either branch. An idle original has no marker that the copy lacks, so on seeing a foreign one it commits an empty
change. A sweeper waits three check intervals between its marker and its deletions, which leaves time for that reply.

Both branches stop deleting. Letting the older one continue would need a notion of "older" that survives the restart of both.

**Limit.** An original that committed nothing since the copy, and is silent for the whole wait, is indistinguishable from a cluster that was moved.

**Cost.** By count: one listing per shard every 5 minutes, one put, get and deletion per shard that has changed, and a record of about 25 bytes per revision.

**Tests.** `test_cluster_copy.py`; the release deletes an object in both its cases. Two tests that count what remains after cleanup now include the marker and the tags.
