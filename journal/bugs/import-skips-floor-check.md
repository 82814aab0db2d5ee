# A file with a subspace before the cleanup floor was imported in part

**Found by** an independent test of the operator's tools.

**Symptom.** With such a `subspace_id` on line 2,501, the first 2,000 accounts were created, and the error named no line.

**Cause.** The import compared only a `time` with the floor.

**Fix.** It compares a `subspace_id` too.

**Test.** `test_subspace_before_the_floor_imports_no_account` in `tests/python/test_admin_commands.py`.
