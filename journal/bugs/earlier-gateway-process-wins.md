# A hung gateway displaced its replacement

**Found by** reading [the fix for replaced processes](replaced-process-still-votes.md). Reproduced in a test of the mesh, not on real processes.

**Symptom.** A gateway-only node hung, and was replaced by a process whose wall clock was behind the first one's start. When the first woke, it kept the id, and the
replacement closed its links for good. Neither has a vote, so this risked no data.

**Cause.** Two processes without a vote displace each other until one has used its three renumberings. The replacement had used one at its start.

**Fix.** A process has a fourth renumbering, which only the first message of a peer can use.

Peers keep a gateway's incarnation only in memory. If the first peer to answer has restarted since the hang, the replacement can still lose, and the manual says so.
Letting a gateway yield at once after some uptime was rejected: after a partition, it could yield to a dead predecessor.

**Cost.** None.

**Test.** `ReplacedGatewayTest.YieldsToAReplacementWithAnEarlierWallClock`. `YieldsAfterItsPeersHaveRestarted` is expected to fail.

**Later.** Data nodes now store a gateway's incarnation too, so they correct a replacement's number at its start, also after their own restart.
That costs each data node one small file write per start of a gateway, and the expected failure passes.
