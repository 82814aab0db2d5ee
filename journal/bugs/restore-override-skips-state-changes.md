# A restore's `--setting` left old state behind

**Found by** going through each live setting across a restart, a snapshot and a restore.

**Symptom.** After a restore with a longer `chat_retention_ms`, expired messages that were still on disk were readable again.

**Cause.** A live change adapts a shard's state: it stores the chat expiry time that was reached, and each account's earliest stamp if
`max_stamp_age_ms` rises. An override became the founding settings, and skipped both.

**Fix.** The backup's settings found the new cluster, and the overrides are its first change. A leader proposes a pending change before any command.

**Cost.** None.

**Test.** `test_restore_with_a_longer_chat_retention_keeps_chat_expired`.
