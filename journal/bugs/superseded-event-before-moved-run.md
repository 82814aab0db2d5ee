# A read of events returned one that a moved run had superseded

**Found by** `TieredHistoryTest.ReadsAreUnchangedWhileTheRetentionChanges`, on a seed that draws differently under Clang. With GCC it failed on about 3% of 400 seeds.

**Symptom.** A read of only events, from a time inside a burn that had moved to the object store, also returned the event before the burn. No request
reads events from a given time, so no client saw it.

**Cause.** Such a read skips a stub, and so missed that the stub's run supersedes the event.

**Fix.** The stub discards the earlier version. Two attempts failed: a stub counts as an event, so it cannot be added as a version, and a read that fills
a gap between detail passes old stubs again, which must discard nothing.

**Test.** That test, with seeds 1 and 48. All 400 seeds pass with GCC.
