# A very low descriptor limit aborted the start

**Found by** an independent test of operations.

**Symptom.** With some limits under 38, the node ended with SIGABRT.

**Cause.** Parts of the start treat a lack of descriptors as fatal, and nothing checked the limit first.

**Fix.** A limit under 64 is an error that names the limit which `client.max_connections` needs. Three nodes with 64 each founded a cluster.

**Cost.** None for a usable limit.

**Test.** `test_low_descriptor_limit_is_reported`.

**The [reserve](handshakes-exhaust-descriptors.md) also refuses incoming peers, which breaks no promise.** Both ends of a link dial, and outgoing connections may use the reserve.
While silent clients kept one node at the reserve, its two peers were restarted, and the cluster was healthy after 1.7 s. Two nodes that are both at the reserve cannot open a direct link meanwhile.
