# A vessel that had been docked for long could not be relaunched

**Found by** an independent test of the core.

**Symptom.** Once the cleanup floor had passed a dock and a later write of the host, `relaunch` called the visitor's newest version not retained.

**Cause.** It read the host at the dock's stamp, and cleanup had erased that version.

**Fix.** It then takes the host's first retained version, and launches at that version's stamp.

**Cost.** One more read in that case.

**Test.** `CleanupFloorTest.VisitorIsRelaunchedAfterTheFloorHasPassedItsDock`.
