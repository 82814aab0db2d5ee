# A restore succeeded although one node had another bucket

**Found by** an independent test of backups.

**Symptom.** The restore exited with 0. Once the node's `url` was corrected, 7 of 12 definitions were unreadable.

**Cause.** Each object is uploaded and verified through one node, and nothing compared the nodes' buckets.

**Fix.** If the backup has objects, the first data node puts one under the new cluster's id, and every other must find it before anything is restored.
The error names the node, and the nodes stay empty.

**Test.** `test_restore_requires_all_nodes_to_have_one_bucket` in `tests/python/test_command_failures.py`.
