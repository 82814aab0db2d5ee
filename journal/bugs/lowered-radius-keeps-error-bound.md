# A view kept the tolerance of its former radius

**Found by** reading the scene tables.

**Symptom.** In virtual time, after `view_radius_m` went from 300 km to 1 km, a complete view still held a burning vessel over a second after it had left.

**Cause.** A table extrapolates positions until they may be off by 0.2% of the radius at its creation, and the landing after the change reused the table.

**Fix.** Below its initial radius a table keeps positions within 0.4 m, as it does for a cut view. That costs some CPU until its scene is renewed.

**Test.** `ViewRadiusTest.ReusedTableMeetsTheToleranceOfALoweredRadius`.
