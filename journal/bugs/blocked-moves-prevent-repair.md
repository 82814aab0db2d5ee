# A node's loss during a drain could stop all moves for good

**Found by** an independent test of the core.

**Symptom.** With `max_incoming_moves` 1, a node died as two moves began. Its replicas were never rebuilt, and the drain never ended.

**Cause.** Each arriving replica awaited the dead node, and held the capacity that the other group's repair needed.

**Fix.** If all moves await an abandoned node, each reachable node may receive one more replica. Not counting those moves at all could double the limit.

**Cost.** A node can then exceed `max_incoming_moves` by one.

**Test.** `MovePlanner.MovesThatAwaitALostNodeDoNotBlockItsRepair`.
