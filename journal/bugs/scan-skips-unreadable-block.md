# A scan could skip records after a corrupt block

**Found by** a review of RocksDB's release notes, and listed as a remaining risk without a workaround. Reproduced with one changed byte.

**Symptom.** A scan of 30 keys returned 10 or 20 of them, and an OK status. A replica would have loaded, served or sent part of its state.

**Cause.** In 7.8.3, `MergingIterator` drops a child's error when it steps over a key that a range tombstone of the same file covers, or from one file of a level to the next. The rest of that
level is then missing. A checksum mismatch is enough; no I/O error is needed.

**Fix.** A cursor detects failed reads itself. RocksDB reports each miss and each insertion of its block cache, and each table file that it cannot open, to a `Statistics` object on the reading thread. A miss without
an insertion is a failed read, and the cursor then ends with `kDataLoss`.

A wrapper of the file system sees no checksum failures. Scanning without range tombstones walks through every erased record. Debian 12 has no newer RocksDB.

**Cost.** A few virtual calls per block, and two reads of a thread-local counter per step. Not measured.

**Test.** `CorruptBlockTest.ScanAcrossAnErasedRangeFailsOrMissesNoKey`.
