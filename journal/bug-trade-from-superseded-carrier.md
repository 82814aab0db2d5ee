# A docked vessel traded from a position that its carrier had left

**Found by** an independent test of the core.

**Symptom.** Another player moved the carrier 9 km away. After that update's acknowledgement, the trade was accepted with a later stamp: 4 of 120 times without faults.

**Cause.** The carrier was read on its own shard, and the trade was stamped when that reading had returned. [An earlier fix](bug-trade-overtakes-carrier-update.md) wrongly dismissed this.

**Fix.** Since rules version 3, such a trade is stamped with the actor's time at the read, as a detach is. If one of its vessels has a later write, the attempt is repeated.
The carrier gets no version, so an update that arrives after the read does not undo the trade, whatever its stamp. An intent on the carrier was rejected:
it would not prevent that either, and all visitors of a station would contend for it.

**Cost.** A trade from a third vessel's port needs more attempts at a busy host, and times out if the host is written during each read.

**Test.** `ThirdVesselTest.TradePrecedesAnUpdateThatFollowsTheReadOfItsCarrier`, its version 2 twin, and `TradeReadsItsCarrierAgainAfterAWriteToItsHost`.
