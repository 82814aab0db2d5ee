# Setting one good's allowance dropped the others

**Found by** an independent test of the operator's tools.

**Symptom.** `settings set good_allowances.7=0` returned all other listed goods to `daily_goods_allowance`. A restore's `--setting` did the same.

**Cause.** The assignment became a table of one good, and `ChangeSettings` replaces a whole table.

**Fix.** The command adds the other goods of the current table, unless a file or an assignment gives a whole one. The request is unchanged.

**Cost.** One more read, and a race between two operators, which [a later fix](concurrent-allowances-lose-change.md) removed.

**Test.** `test_assignment_to_one_good_keeps_the_others`.
