# An import called an applied batch failed

**Found by** an independent test of the operator's tools.

**Symptom.** After its only node died, an import reported 6,000 records and a failed batch. There were 8,000, so going on from the message would create duplicates.

**Cause.** Every write of the command-line tool reported only its last attempt, such as a refused connection.

**Fix.** If an attempt had no answer and no shard's decision followed, the error says that the outcome is unknown.

**Test.** `test_import_without_a_reply_says_that_the_outcome_is_unknown` in `tests/python/test_command_failures.py`.
