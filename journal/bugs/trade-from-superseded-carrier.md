# A docked vessel traded from a position that its carrier had left

**Found by** an independent test of the core.

**Symptom.** Another player moved the carrier 9 km away. After that update's acknowledgement, the trade was accepted with a later stamp: 4 of 120 times without faults.

**Cause.** The carrier was read on its own shard, and the trade was stamped when that reading had returned. [An earlier fix](trade-overtakes-carrier-update.md) wrongly dismissed this.

**Fix.** Since rules version 3, such a trade is stamped with the actor's time at the read, as a detach is. If one of its vessels has a later write, the carriers are read again, and hold an intent
until the decision. The trade never waits for one: if a carrier already has an intent and the host is written again, the attempt is repeated.
The carrier gets no version, so an update that arrives after the read does not undo the trade, whatever its stamp.

The first fix only repeated the attempt. An independent test of it found that a trade then starved at a station with 100 to 200 trades a second, over links of 4 ms.

**Cost.** At a busy host, such a trade takes one more round trip, during which its carrier's writes wait.

**Test.** `ThirdVesselTest.TradePrecedesAnUpdateThatFollowsTheReadOfItsCarrier`, its version 2 twin, `TradeReadsItsCarrierAgainAfterAWriteToItsHost` and `TradeWithABusyHostHoldsBackItsCarrierInsteadOfStarving`.
