# A detached gateway missed an erasure

**Found by** an independent test of the clients.

**Symptom.** An account was erased while the links of a reader's node were reset. The reader got no redaction notice, and a player who joined
afterwards got the texts from that node's recent messages.

**Cause.** Only single redactions were replayed to a gateway that reattaches. The notices of an erasure went once to the gateways of that moment, and were also
lost with a failed read or a leader change.

**Fix.** From rules version 3 a shard keeps its last 256 erased senders. When a gateway resumes a subscription, the leader announces again those since
30 s before the gateway was detached; the margin covers an announcement that a former leader had not finished. A failed read is repeated after a second. A gateway
drops a channel's recent messages whenever it subscribes again.

**Cost.** Readers may get a notice twice, as they already could after a failover. Each reattachment near an erasure reads that sender's messages again.

**Test.** `ChatDeliveryTest.ErasureIsAnnouncedToAGatewayThatWasDetached`. The failed read and the leader change have none.
