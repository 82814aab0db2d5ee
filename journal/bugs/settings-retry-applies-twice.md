# A retried change of settings undid later ones

**Found by** an independent test of the operator's tools.

**Symptom.** After 64 other changes, a retry with the same `Idempotency-Key` reverted a setting, within `request_retention_ms`.

**Cause.** The topology kept the keys of the last 64 changes, whatever their age.

**Fix.** A key has its cluster time, and stays for `request_retention_ms`. Keys that a release stored count from the next change.

**Cost.** The topology must stay small, so more than 4,096 changes within the retention get `RATE_LIMITED`. No test reaches that limit.

**Test.** `SettingsTest.RetriedChangeDoesNotUndoAHundredLaterOnes`.
