# A listing by body misplaced a visitor that docked again during it

**Found by** an independent test of the core.

**Symptom.** A ship undocked on the Earth, its host went to the Moon and back, and the ship docked again. Of 1,560 concurrent listings, 24 missed it on the Earth and 38 had it on the Moon.

**Cause.** The [third read](listing-misses-undocked-visitor.md) compared only the host's id, so it took the second dock for the first.

**Fix.** It also compares the epoch of the visitor's motion, which changes when it leaves a host and not while it is docked. The sequence would change with every trade.

A review found a second way: that read did not wait for a visitor's intent, so it missed an undock that only the host had applied. It now waits, as a look-up does.

**Cost.** That read returns the visitors' versions, and waits for their writes in flight.

**Tests.** `VesselReadsTest.VisitorWithAnUnresolvedUndockDoesNotFollowItsFormerHost`, `ListingRaceTest.VisitorThatDocksAgainDuringAListingHasNotFollowedItsHost`.
