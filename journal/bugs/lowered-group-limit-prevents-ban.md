# A lowered group limit prevented a ban

**Found by** an independent test of the clients.

**Symptom.** An account in more groups than a lowered `max_groups_per_account` could not be banned, muted, kicked or removed from a group.

**Cause.** Every `ChangeAccount` checked the resulting group count.

**Fix.** From rules version 3, only one that adds a group does.

**Cost.** None.

**Test.** `LoginEndTest.AccountAboveALoweredGroupLimitCanBeChangedSinceVersion3`.
