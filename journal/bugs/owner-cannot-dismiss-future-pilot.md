# An owner could not dismiss a pilot in their future

**Found by** an independent test of access rules.

**How it showed.** An owner with `stops_offline` lent a vessel and logged out for 2 s. The pilot flew it a day ahead. The owner's
`ReleaseControl` got `PARADOX`.

**Cause.** The head is in the owner's future, so it must not tell a player that the vessel will be theirs. The rule inferred
present ownership from subspaces: the one in the attributes had to be at most the actor's. A clock that stops moves to a lower one. The
same inference failed for an imported vessel, which has none, and for a buyer in an earlier subspace whose time had passed the transfer.

**Fix.** From rules version 3 on, the shard records the stamp at which a player acquires a vessel by a transfer, an import or another
pilot's separation, and compares times. Without a record, the launcher has owned it throughout.

Older rules recorded no stamp. For a vessel that they transferred or imported, the first write of another player records the earliest
stamp that the head proves. At first only the owner's next event did, which left the bug for every imported vessel.
If the head was already in the owner's future at the upgrade, nothing in a shard's state tells a past transfer from a future one, and the history is not replicated
bit for bit, so no decision may read it. That owner gets a true `PARADOX` until their time passes that head, or they sync to the pilot.
This breaks no promise: the reason is true, the releases refused that request too, and granting it could reveal a transfer in the owner's future.
`ControlTest.HeadThatVersion2LeftInTheOwnersFutureIsAParadoxUntilItsStamp` shows that the pilot's later writes do not prolong it.
If older rules gave a vessel back to its launcher, the launcher can dismiss its pilot before that transfer's stamp.

**Cost.** One record for each vessel that its owner did not launch.

**Tests.** The five `ControlTest` cases with `Dismiss` in their names. One shows that a transfer in the future stays hidden.
