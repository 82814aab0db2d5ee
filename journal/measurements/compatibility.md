# Data, backups and clients of the three releases

**What the tests covered.** `test_upgrade.py` opens an archived data directory with a log tail, and a backup, of each release. Each is from one node without an object store,
and is read with today's SDK. No test ran a released client, three replicas, or a crash of the new version on converted data.

**Runs with the releases' own programs,** built from a7f2478, 303b1f4 and 3f07c25, on three nodes of a busy 32-core machine:

| run | steps |
|---|---|
| `tools/drills/compatibility.py` | Nine clients of the release's Python SDK update, trade, dock, chat and warp. The release takes a backup. After `cluster upgrade` all nodes get SIGKILL, this version starts, and is killed too. Then it restores the backup, and is killed again. |
| bots | 180 bots of 3f07c25 (the C++ SDK, with datagrams) play `steady` for 45 s with an `exact_retention_ms` of 5,000. After 15 s all nodes get SIGKILL, and this version starts on the unchanged configuration. The checker is that of 3f07c25. The two later releases first move data to MinIO. |
| tutorial | Each release's `first_flight.py`, with its own SDK, against a new cluster. |

The C++ SDKs of a7f2478 and 303b1f4 were not run.

| release | drill: updates, two-vessel writes and messages read back | the same from the backup | bots: writes, landings, segments in the store, violations | tutorial |
|---|---|---|---|---|
| a7f2478 | 1,228, 3,412, 1,227 | 379, 1,037, 378 | 20,888, 473, none, 0 | passes |
| 303b1f4 | 1,180, 3,275, 1,180 | 381, 1,041, 379 | 20,878, 482, 74, 0 | passes |
| 3f07c25 | 1,190, 3,299, 1,190 | 373, 1,019, 371 | 20,893, 464, 77, 0 | passes |

These are from commit 6176b766. No run found a defect. One later run of the drill failed by its own error: it looked up an update by the sequence in its reply, which the protocol
defines as zero for an acknowledged retry. It now finds updates by their payloads. Given the final ledger instead of the backup's, its check of the restore fails, as it must.
