# Two changes of allowances at once lost one

**Found by** an independent test of [an earlier fix](good-allowance-drops-others.md).

**Symptom.** Two `settings set good_allowances.N=5` commands for different goods both succeeded, and one good had no entry.

**Cause.** The command read the table, and sent all of it back.

**Fix.** `ChangeSettings.keeps_other_allowances` moves that merge into the server's compare-and-swap.

**Cost.** One more field in the request.

**Test.** `test_concurrent_changes_of_different_allowances_all_last`.
