# A slightly lowered ceiling ended the warp of a player ahead of it

**Found by** an independent test of [an earlier fix](lowered-ceiling-releases-warp.md).

**Symptom.** An operator lowered a ceiling by 54 s, to 5 s behind a player who warped at 2x. The warp ended.

**Cause.** A ceiling that moved back by under a minute kept the time at which it was first set, so its new subspace was compared with the player's old one.

**Fix.** An event keeps its former ceilings for `warp_timeout_ms`, each with its interval. A warp ends for one of them only if it passed it within that interval.

**Cost.** At most 64 entries of 24 bytes per ceiling.

**Test.** `EventTest.SlightlyLoweredCeilingEndsOnlyAWarpThatHadReachedTheFormerOne`.

**A regression**, found by an independent test of this fix: a later warp that began exactly at a former ceiling ended too. The warp must have started within
or before the interval (`WarpFromAFormerCeilingContinues`).
