# A listing showed a visitor docked to a removed host

**Found by** a review of the code. Reproduced in the simulator with six data nodes and one late read, in 5 of 48 rounds.

**Symptom.** A visitor undocked or detached, and its host was removed. One concurrent page, by body or by owner, had the docked visitor and no host.

**Cause.** The gateway detects [half of a write](listing-shows-half-a-write.md) by the pair times in the page, and a removal is not in the page.

**Fix.** The read of the visitors' hosts now also tells whether they exist. If one does not, the page is read again. Each repetition takes the removal of another host.

**Cost.** One more round trip for a page by owner that has docked vessels.

**Test.** `ListingRaceTest.NoPageHasAVisitorOfARemovedHost`.
