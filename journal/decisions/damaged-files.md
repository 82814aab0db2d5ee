# Missing and damaged files

Each of these faults of the release has a test on real files in `DataDirectoryTest`, `RocksDbStoreTest` or `DiskSpaceTest`.

| symptom | cause | fix |
|---|---|---|
| A single node without `store/CURRENT` deleted all table files at its second start. | `create_if_missing` made an empty store, to which the files were obsolete. | A store is created only in a directory without table files, for a node without a topology. |
| A single node whose log files were gone started without its last writes. | No file looked like an empty log. | A sole voter requires that the log continues its checkpoint. |
| A missing `MANIFEST` blocked every start, although peers had the data. | It was classified as an I/O error. | A missing file is data loss, so the store is quarantined and rebuilt. |
| One flipped bit in `topology` blocked every start. | It had one copy. | It has two. |
| A paused backup reported success, but lacked detail. | `DeleteFile` ignores snapshots. Replica transfers had the same fault. | A snapshot pins the expiry time of its creation. |
| A restart with another `node_id` would erase the replicas that this id does not hold. | Nothing tied the directory to an id. | The file `node-id`. |

Quarantined files were also deleted after 12 hours even if they were the last copy. They now stay until the node's replicas
serve. `QuarantineTest` checks that.

**Topology.** Discarding the damaged file and waiting for a peer would not help a single node. It would also let a node adopt an older version than it
has acted on, and then erase replicas. The metadata group's record lacks version 1 and the fenced nodes. A second copy has neither problem.

**Detail.** Skipping expiry while any snapshot is open was simpler, but every read of the past opens one, so a busy node might never expire anything.
The pin is not enough by itself: a record can also list an expired chunk after `exact_retention_ms` was raised, or if a lagging replica was captured late. A reader
now continues with keyframes there, which keep the error bound. That also makes the release's incomplete backups readable.
