# A docked trade with a removed host got STALE

**Found by** reading [the fix that stamps a trade at its carrier's read](trade-from-superseded-carrier.md). Reproduced on real processes.

**Symptom.** A docked vessel bought from a station while its owner removed it. 4 of 40 trades got `STALE` instead of `NOT_FOUND`, although a trade has no stamp
of the client's, and these had no expected sequence.

**Cause.** A later write to the host repeats the carrier's read, but a removed host has no head that would show one. The trade kept the read's stamp, and the gateway
then found a removal after it.

**Fix.** A trade whose host has no head is stamped at its decision. The same 40 races then gave no `STALE`. No release had the bug.

**Cost.** None.

**Test.** `ThirdVesselTest.TradeGetsNotFoundIfItsHostIsRemovedAfterTheReadOfItsCarrier`.
