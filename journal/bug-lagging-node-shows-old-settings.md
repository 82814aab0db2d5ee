# A lagging node answers from old settings (open)

**Found by** an independent test of the fixes of settings.

**Symptom.** After a change had returned, a node that had just resumed showed the old value, and refused a change that depends on the new one with `INVALID_ARGUMENT`.

**Cause.** `SettingsService` reads and validates with its node's topology. Only an accepted change is compared with the leader's version.

**Fix.** None has been tried. The node could confirm its version with the metadata group before it answers.

**Cost.** None yet.

**Test.** `OutdatedSettingsTest.ReadOfSettingsFollowsAnAcknowledgedChange` is expected to fail.
