# A lowered `max_name_bytes` kept an event from being deleted

**Found by** reading, while every live setting was examined, and by an independent test of the operator's tools.

**Symptom.** A ceiling with a longer name stayed in force, because its deletion got `LIMIT_EXCEEDED`. So did a sync to it.

**Cause.** The name of an existing event was validated like a new one.

**Fix.** A deletion or sync may name anything up to the highest possible limit.

**Cost.** None.

**Test.** `SettingsTest.EventAboveALoweredNameLimitCanBeJoinedAndDeleted`.
