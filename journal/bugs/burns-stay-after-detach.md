# After a detach, the former host's burns stayed on the replicas

**Found by** an independent test of [the fix that keeps hosts' burns there](detach-needs-object-store.md).

**Symptom.** A visitor detached, and the host then flew a burn. It never moved to the object store. After an undock, it did.

**Cause.** A keyframe stayed if its attributes listed a visitor, and a host lists a detached one until its own next event. Only the shard knew of the detach,
and only until that event.

**Fix.** The host's record in the history holds each detach, and the stamp at which that visitor docked again. A keyframe moves if every visitor that it lists had
detached by its stamp. The checkpoint that stores a detach also queues the burns that the host has already recorded after that time.

**Cost.** About 25 bytes per detach in the host's record, which keeps the newest 256, and one scan of the host's later keyframes. A detach from before the
upgrade is recorded at the host's next update; if an event frees the port first, the burns between the two stay.

**Tests.** `test_burn_of_a_former_host_moves_to_the_object_store`, `StoreOutageTest.RecordedBurnMovesOnceAllVisitorsHaveDetachedBeforeIt` and
`OnlyTheBurnBetweenADetachAndTheNextDockMoves`.

**A false lead.** If a detach's notice reached the host after the visitor's next dock, its entry would never get that dock's stamp. That order cannot occur. The notice is sent in the
entry that applies the detach, and the next dock's `DecisionRequest` follows it through the same ordered mailbox, whoever docks
(`ThirdVesselTest.DetachNoticePrecedesTheNextDock`). The dock also erases the shard's record of the detach, so no later update repeats it.
