# The purge of a moved replica could precede its erasure

**Found by** a review of the code, for the lead that a redaction during a replica's move is missed. It was not seen on a cluster.

**Cause.** A node purges the chat of a shard that has left only once, at a random time within 6 hours. The erasure waits in another queue. A purge that came first,
about once in 20,000 moves for each second of that wait, left the text in the files until a restart or a compaction.

**Fix.** The first purge waits at least 10 minutes. **Cost.** None.

**Test.** `StorePurgerTest.NoPurgeStartsInTheFirstMinutes`.

**The rest of the lead did not hold.** A snapshot carries the redaction count and the purge requests, a new replica purges whatever it received, and a staged file is
removed with its transfer. `ObjectStoreTest.TextThatIsRedactedWhileAllReplicasMoveLeavesTheBucket` and
`StorePurgerTest.TextThatATransferKeptInTheFileOfItsRedactionLeavesTheDisk` passed without a change.
