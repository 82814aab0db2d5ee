# A learner completed a commit that it did not report

**Symptom.** Found by `tests/models/suspension.pml`, never in a run. It needs a group of two voters, as during the repair of a lost replica.

1. The leader appends a write, and only the learner stores it.
2. The leader appends the learner's promotion, which takes effect at once.
3. The leader counts the learner for the write, and acknowledges it. The learner lacks the promotion.
4. The leader loses its disk. A learner reports only its committed position, so the vote floor lacks the write, and the other voter is elected.

**Cause.** Every entry was committed by the latest configuration. The earlier model committed only a leader's last entry.

**Fix.** An entry before the latest configuration needs a quorum of the previous one. The test is
`LearnerCountsOnlyForEntriesFromItsPromotionOn`, and the model's variant is `COMMIT_BY_LATEST_CONFIGURATION`.
