# A docked trade overtook an update of its carrier

**Found by** reading, as a twin of [the detach's read](detach-from-superseded-host-version.md). Reproduced in a test of the shard.

**How it showed.** A player moved a carrier 9 km away and, without awaiting the reply, traded from its port. The trade was accepted.

**Cause.** The carrier's head is fetched through the visitor's and the host's shards, while the update has a mailbox of its own.
Requests were ordered only by the vessels that they name. The other half of the detach's bug was thought not to apply, [wrongly](trade-from-superseded-carrier.md).

**Fix.** From rules version 3 on, a trade starts after the player's earlier updates and separations have been answered.

**Cost.** The actor's shard does not know the carriers, so every trade waits, for one round trip between shards. Updates of vessels
that the player launched are answered at once, and delay nothing.

**Tests.** `ThirdVesselTest.TradeDoesNotOvertakeAnUpdateOfTheCarrier`, and its twin for version 2.
