# An operator's read before the cleanup floor lacked vessels

**Found by** an independent test of the core.

**Symptom.** A listing at a time before the floor succeeded with one of two vessels, and a look-up said that the other did not exist then.

**Cause.** Nothing compared the time with the floor.

**Fix.** Each data node states its floor after the read. Before it, a listing is `TARGET_IN_PAST`, and so is a look-up that finds no version.
A version that is found is still returned, because cleanup deletes a vessel's versions oldest first. Reading the floor from the shards' statuses instead would have
scanned every account for each page.

**Cost.** The dashboard's map shows nothing before the floor, where it showed a part.

**Test.** `CleanupFloorTest.ReadBeforeTheFloorIsRefusedUnlessItFindsTheVersion`.
