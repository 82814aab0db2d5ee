# A refused write waited 10 s behind other players' reads

**Found by** the write gaps of 9 to 10 s in [loaded runs](stalls.md), in which acknowledgements took under a second.

**Cause.** A `STALE` carries the current version, a write to a missing vessel needs its removal, and a `Detach` its host. The gateway reads those
with ordinary look-ups. A saturated data node gives reads 1 to 2% of its time, and queues up to 16,384 of them in order. Its gateways'
metrics showed every read taking 10 s, and failing. The writer then got `OUTCOME_UNKNOWN`, and retried.

**Fix.** Such look-ups are urgent work on the data node. Each player has only a few in flight.

**Test.** `DataNodeOverloadTest.LookUpsForWritesDoNotWaitForTheReadClass`.

**Tried in vain.** While more reads arrive than a node can answer, nearly all of them time out. Refusing those that had queued for 5 s
saved none in a simulated node, because a refusal costs as much as an answer and is retried. Reads recover when the overload ends.
