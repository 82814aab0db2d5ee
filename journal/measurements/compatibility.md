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
| a7f2478 | 1,215, 3,367, 1,214 | 378, 1,028, 375 | 20,911, 488, none, 0 | passes |
| 303b1f4 | 1,226, 3,380, 1,225 | 380, 1,029, 380 | 20,929, 481, 83, 0 | passes |
| 3f07c25 | 1,215, 3,347, 1,215 | 385, 1,043, 385 | 21,327, 478, 78, 0 | passes |

These are from commit 01656a6e, and took 66 s side by side. Two full runs on earlier commits passed too.
No run found a defect. In another, the drill failed by its own error: it looked up an update by the sequence in its reply, which the protocol
defines as zero for an acknowledged retry. It now finds updates by their payloads. Given the final ledger instead of the backup's, its check of the restore fails, as it must.

## The stand-alone reproductions

Of the 51 scripts that reproduce earlier bugs on real processes, 49 pass: 48 at 01656a6e, and the one that takes 11 minutes at 6eb068f5. The other two stop at the refused
`cluster add` of a one-node cluster, before their trigger. [No safe design passes them](../decisions/one-node-growth.md), and `test_old_disk.py` runs their steps on growth by restore.
