# A steady reader was disconnected as `SLOW_READER`

**Found by** an independent test of the clients.

**Symptom.** A client that read a 4 MiB definition at 25 kB/s without a break was told that it had "read nothing for 15000 ms".

**Cause.** Only a fall of the queue in user space counted as reading. The kernel grows a send buffer to megabytes, and asks for more only
when a third of it is free. The rule of 64 KiB in 2 s, for clients that hold a contended buffer, had the same mistake.

**Fix.** Both rules count the bytes that the peer has acknowledged (`SIOCOUTQ`). `TCP_NOTSENT_LOWAT` would only have made the steps
smaller, and would have moved memory from the kernel into the node's budget.

**Limit.** TCP shows a reader's progress only when its receive window opens, which takes at least a segment.

**Cost.** One `ioctl` per poll of a congested connection.

**Test.** `SlowLinkTest.SteadyReaderOfALongDownloadStaysConnected` fails without the fix. `ChatTest.SlowReaderIsDisconnectedAndDelaysNobody`
shows that a client which reads nothing is still disconnected.
