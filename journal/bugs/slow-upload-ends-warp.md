# A slow upload ended an open-ended warp

**Found by** an independent test of the clients.

**Symptom.** A definition of 1.2 MB took 16 s at 75 kB/s. The connection stayed, but the player's warp ended.

**Cause.** A client cannot send keepalives inside a frame. Its bytes counted against the login's timeout, but not the warp's.

**Fix.** They extend the warp too.

**Cost.** None.

**Test.** `SlowLinkTest.UploadMayTakeLongerThanTheLoginTimeout`.
