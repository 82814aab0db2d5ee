# A tracked vessel stayed alive after its removal

**Found by** an independent test of the core.

**Symptom.** An operator removed an idle vessel while the node of a player who tracked it was down. After the reconnection, both SDKs kept its launch for ever.
The same happened on a live connection whose gateway was cut off from the vessel's shard meanwhile.

**Cause.** That removal takes the vessel's old stamp, so cleanup deletes it within two checkpoints. Tracking says nothing about an unknown id.

**Fix.** Whoever knows that the vessel has existed reports a removal with sequence 0, since the real one is gone. A gateway does so when a vessel that it has sent
is known to be absent, which also serves released clients. After a reconnection only the client knows, so the SDKs look up each vessel that has not arrived again within 1 s,
and take `NOT_FOUND` for its removal. A player's time never falls, so that answer is a proof; the second only saves look-ups.

**Rejected.** A frame field that lists absent vessels: a feed has no read barrier, so a lagging replica could deny a launch that the client has seen.

**Cost.** One `GetVessel` per late vessel, one at a time.

**Open for released SDKs.** They still miss a removal that is cleaned up during a disconnection, and no server can tell them. Their new connection sends the same `Track`
for a vessel that they hold as for one that they never saw, and no shard stores what a connection has sent. A removal for every absent id would be untrue for a vessel
that is launched later, and omitting those would reveal the future. Keeping removals for ever would give up cleanup.

**Tests.** `TrackedRemovalTest`, `ClientRequestTest.LooksUpTheTrackedVesselsThatANewConnectionDoesNotSend`, `tests/python/test_tracked_removal.py`.
The checker accepts sequence 0 only for a vessel that cleanup can have deleted (`LagTest.InferredRemovalNeedsARemovedVessel`).
