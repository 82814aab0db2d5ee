# A change of leader made every reader of a channel read its backlog

**Found by** a profile of a saturated data node in a [run with 612,500 players](../measurements/real-machines.md). Two fifths of its main loop answered chat reads, and the two nodes that led that
shard in turn had refused 19 million queries. One gateway had sent 89,000 reads of a backlog. The cell never recovered, so no landing ended.

**Cause.** A gateway loop forgets a channel's recent messages when it attaches to a new leader, since one may have been redacted meanwhile. A broadcast waits up to 400 ms for a reader's next frame, so most
readers of the global channel then lacked a message, and each read it from the leader. The overloaded leader was judged slow, which changed the leader again. A moderator's redaction of a fresh message had the same effect.

**Fix.** With eight or more readers, the loop reads the missing messages once, and puts them before its recent ones. That is 150 reads instead of 600,000.

**Test.** `ChatDeliveryTest.ReadersOfADetachedGatewayShareOneReadOfTheMissedMessages`.
