# Connections without a handshake took all of a node's descriptors

**Found by** an independent test of the core.

**Symptom.** With the documented descriptor limit, 4,200 silent TCP connections made a data node exit, because its store could not open a file.

**Cause.** Each listener accepts up to 8,192 pending handshakes, which `client.max_connections` does not count.

**Fix.** A listener closes a connection that got one of the highest 2,304 descriptors, or of the upper half of a small limit, and pauses for 50 ms. The kernel assigns
the lowest free one, so this bounds all accepted sockets together, lingering ones too, without counting them.

**Cost.** With exactly the documented limit, a node whose store holds over 1,280 files open admits slightly fewer than `client.max_connections`.

**Test.** `TcpNetworkTest.AcceptedConnectionsLeaveDescriptorsForFiles`.
