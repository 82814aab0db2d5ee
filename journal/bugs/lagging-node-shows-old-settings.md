# A lagging node answered from old settings

**Found by** an independent test of the fixes of settings.

**Symptom.** After a change had returned, a node that had just resumed showed the old value, and refused a change that depends on the new one with `INVALID_ARGUMENT`.

**Cause.** `SettingsService` read and validated with its node's topology. Only an accepted change was compared with the leader's version.

**Fix.** A read already sent the node's settings to every shard, and now a refusal does too. A shard says if it has newer ones. A change returns only once all shards have it, so if all say so,
the node waits up to 5 s for the topology, and answers anew. The shards' reply is no recorded outcome, so replay is unaffected.

**Cost.** Refusing an invalid change needs one shard. It first needed all, and an independent test got `OUTCOME_UNKNOWN` for a value out of range during an outage.

**Test.** `OutdatedSettingsTest.ReadOfSettingsFollowsAnAcknowledgedChange` and `ChangeIsValidatedAgainstTheNewestSettings`; `LostQuorumTest.InvalidSettingIsRefused`.
