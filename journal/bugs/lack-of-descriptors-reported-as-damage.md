# A lack of descriptors was reported as damage

**Found by** an independent test of the core (the message), and by following it through the store.

**Symptom.** With `EMFILE` at its start, a node called its directory damaged and advised an empty one. A scan that could not open a table file
reported corruption, which rebuilds the replica and, if it happens again after the copy, quarantines an intact store.

**Cause.** Every error in reading both topology files counted as damage. So did every read error that a RocksDB iterator [drops](scan-skips-unreadable-block.md).

**Fix.** Both report a lack of descriptors as such, and the first also a lack of permission. Opening the store was not affected: a node that was started with each limit from 5 to 59 descriptors
quarantined nothing. With fewer than 38, some starts abort instead of exiting with status 1.

**Cost.** None.

**Tests.** `TopologyFormatTest.LackOfDescriptorsIsNoDamage`, `CorruptStoreTest.LackOfDescriptorsIsNoDataLoss`.
