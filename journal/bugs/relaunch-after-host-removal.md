# A docked version could not be relaunched after its host's removal

**Found by** reading, while [another relaunch](relaunch-of-docked-vessel-below-floor.md) was fixed.

**Symptom.** After an operator had undocked a ship and removed the station, `relaunch` called the ship's docked version not retained.

**Cause.** An operator's removal takes the newest version's stamp, so the host did not exist at the dock's stamp.

**Fix.** The relaunch then pages through the host's versions, and takes the last one before the removal.

**Cost.** In that case, one read per page of the host's history.

**Test.** `CleanupFloorTest.DockedVersionIsRelaunchedAfterAnOperatorHasRemovedItsHost`.
