# A `SetEvent` in flight at the upgrade never completed

**Found by** an independent test of [the fix that orders events](concurrent-event-changes.md).

**Symptom.** A cluster of commit 303b1f4 died after shard 0 had set a ceiling. After the upgrade, each retry got `OUTCOME_UNKNOWN`, and the ceiling stopped only shard 0's players.

**Cause.** The other shards waited for a message that shard 0 had not sent under rules version 2.

**Fix.** Shard 0 sends the event again whenever it repeats the outcome. It sends the current state, so a retry undoes no later change.
A shard records one outcome however often the message comes. The gateway no longer passes a refusal by a since lowered limit to the other shards.

**Cost.** Each `SetEvent` sends two messages per shard instead of one.

**Test.** `EventTest.RetryCompletesAChangeOfVersion2AndUndoesNoLaterOne`.
