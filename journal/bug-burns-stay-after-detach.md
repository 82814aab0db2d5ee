# After a detach, the former host's burns stay on the replicas

**Found by** an independent test of [the fix that keeps hosts' burns there](bug-detach-needs-object-store.md). **Still open.**

**Symptom.** A visitor detached, and the host then flew a burn. It never moved to the object store. After an undock, it did.

**Cause.** A keyframe stays if its attributes list a visitor, and a host lists a detached one until its own next event.

**Why it is open.** Only the shard knows of the detach, and only until that event; the history, which selects what moves, does not. No fix has been tried.
Undoing the earlier fix would be worse: a `Detach` would fail in every outage of the store, whereas this costs only disk.

**Test.** `test_burn_of_a_former_host_moves_to_the_object_store`, which is expected to fail after a detach.
