# The retry of a STALE write returned another code

**Found by** an independent reading of the gateway, as a lead.

**Symptom.** Once the vessel was removed, the retry got `NOT_FOUND`. If its shard was unreachable, it got `UNAVAILABLE`.

**Cause.** A recorded `STALE` lacks the version, so the gateway reads it. A failed read replaced the outcome.

**Fix.** For a removed vessel the `STALE` carries the removal. Any other failed read answers `OUTCOME_UNKNOWN`, so that the client asks again. So
does the read that settles why a write to a missing vessel was refused.

**Cost.** If the vessel's shard fails between the refusal and the read, the client learns the outcome only once it is back.

**Test.** `LateRetryTest.StaleIsRepeatedAfterTheVesselIsRemoved`. The failed read has none.
