# Two restores at once mixed their backups

**Found by** an independent test of backups.

**Symptom.** Two `backup restore` commands ran on the same empty nodes. One exited with 0, and the universe held the other's data.

**Cause.** Each command checked once that the nodes were empty, and a node then stored the records of any restore.

**Fix.** A node refuses records for any cluster id but that of the first which it stored. Both commands can fail; one that succeeds had every node to itself.

**Test.** `BucketTest.NodeRefusesTheRecordsOfASecondRestore`.
