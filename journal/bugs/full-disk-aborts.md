# A full disk aborted the node in RocksDB

**Found by** an independent test of durability.

**Symptom.** A node that was restarted on a full disk died of SIGABRT, without naming the disk.

**Cause.** RocksDB wrote its own log to `store/LOG`. After one failed write, its next message fails an assertion, and Debian's build has assertions on.

**Fix.** RocksDB's warnings go to the node's log. The failed write of a data file then ends the node with status 1 and the file's name. `docs/storage-formats.md` said that
only the replicas stop; the process has always exited.

**Cost.** None. `store/LOG` is no longer written.

**Test.** `CorruptStoreTest.FailedWritesAreErrorsAndLoseNothing`.
