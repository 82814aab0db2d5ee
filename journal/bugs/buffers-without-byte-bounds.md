# Buffers that no byte budget covers

**Found by** a review of [the node's budgets](../decisions/node-byte-budget.md), which admitted them. Each was tried on real processes with the default limits, once, on a busy machine.

## Mailboxes: fixed

**Symptom.** With two of six nodes down, 57 players each changed the 4 MB definition of a vessel whose shard had no quorum. Three nodes grew from 80 MiB to over 1.2 GiB.

**Cause.** The player's shard holds such a request in its state, as pending and in the outbox, until it is answered. `max_outbox_bytes` counts per pair of shards.

**Fix.** A gateway refuses a request over 32 KiB with `UNAVAILABLE` if its vessel's shard has made no progress for 2 s. The refusal goes through the player's shard, so a retry of an
admitted request keeps its outcome. The same load now ends at 135 MiB. A limit in the shards cannot do this: each of 96 has to admit at least one definition.

**Cost.** Such a request no longer waits out an outage. **Test.** `BufferIsolationTest.LargeDefinitionForAShardWithoutAQuorumIsRefused`.

Smaller requests were [bounded later](small-requests-exhaust-memory.md).

## Pending landings and views: bounded, but a delay was fixed

100 clients landed among 256 vessels with large attributes, and read at 56 kB/s. The node grew from 93 to 250 MiB, within its allowance: a pending landing or a view holds at most
`max_view_size` references to shared versions, and is encoded only when the output budget allows it. The versions are held once per node, each of at most about 15 KB.

**Symptom.** A bystander's landing among 20 vessels on the Moon took 0.09 to 0.77 s instead of 0.02. **Cause.** All landings waited alike for the exhausted budget.

**Fix.** A smaller view may overdraw the budget further, by up to twice the largest view (7 MiB), so full views never delay one of half their size. The bystander now waits at most 0.02 s.
Landings of similar size still share the budget. **Test.** `BufferIsolationTest.UnreadLandingsOfACrowdDelayNoSmallLanding`.

## Recorded outcomes: break no promise

50,000 refused commands of ten accounts added 36 to 45 MiB to each replica, their log included. The rates allow an account 65,500 outcomes in `request_retention_ms`, about 12 MB by the
[earlier estimate](../decisions/account-budgets.md#outcomes-and-channels). They are the replicas' state, which the budgets exclude, and they expire. Dropping one sooner would let a retry apply twice.

## Slow uploads: fixed

14 accounts uploaded 4 MB each at 64 KiB/s. A bystander's launches of 0.1 and 1 MB took 0.01 and 0.09 s, but one of 4 MB waited until its SDK gave up after 30 s, with a true `OUTCOME_UNKNOWN`.
The node refused nothing and stayed at 167 MiB. Transfers of one size class are served in order, and each holder must finish within 1 s per 32 KiB.
[The fix](slow-uploads-block-fast-ones.md) came later.
