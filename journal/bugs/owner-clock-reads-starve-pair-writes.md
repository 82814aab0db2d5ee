# With a lead limit of zero, a pilot's updates made trades fail

**Found by** an independent test of the fix that counts a lead limit from the owner's last read time, which caused it.

**Symptom.** A third player piloted a station whose owner was on another shard. At 20 updates a second and 5 ms of link delay, 12 of 16 trades with it failed.

**Cause.** Each update holds an intent while it reads the owner's clock, and the next renews it. A two-vessel write was sent back by any intent of its host.

**Fix.** Since rules version 3 it passes an intent that only awaits a clock, unless that holds a request of the same player. Such an intent has decided
nothing and cannot close a cycle. The held update may then be `STALE`, like any that is overtaken.

**Test.** `OwnerClockReadTest.DockIsDecidedWhileAnUpdateOfTheHostAwaitsTheOwnersClock`.
