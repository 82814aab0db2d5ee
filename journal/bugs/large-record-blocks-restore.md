# A backup with a very large record could not be restored

**Found by** an independent test of backups. A review of its cause found the same in replica transfers.

**Symptom.** One player had 36 MB of requests pending at the cut. `backup create` succeeded, and every restore failed with status 413. In a simulated group with a
record of 17 MiB, an empty replica was never rebuilt.

**Cause.** A snapshot's block never splits a record. A session with its pending requests, an intent and a tube journal record can exceed both an HTTP body (32 MiB)
and a peer message (16 MiB).

**Fix.** The restore route accepts a body of 1 GiB, which is the most that `backup create` downloads as one block. It reads the body only after it has checked the
token. Existing backups therefore restore too. Peers send a block in parts of at most 8 MiB.

**Cost.** Both ends hold such a block in memory. A snapshot's chunk has one more field.

**Tests.** `HttpTransport.AcceptsALongerBodyForAnAuthorizedRestore` and `LargeSnapshotTest.CarriesARecordThatExceedsAPeerMessage`.
