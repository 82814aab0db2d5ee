# Audit of the changes from a9193786 to 4812624a

Reading found [a held reconnection](partitioned-node-holds-reconnections.md) and [a stalled chat load](shared-chat-load-awaits-object-store.md), and trying the Python SDK found [five more](python-on-the-core.md). These found nothing:

| trial | result |
|---|---|
| Simulator seeds 910001 to 910200, and 920001 to 920100 with `--crowd`, at 60d4ba8b | All passed. |
| Three real nodes paused for 3, 9 and 13 s, under 20 updates a second from Python | Each of 920 updates had an outcome. All 496 acknowledged ones read back, and none of the 424 refused ones. |
| Orbit index segments of 910 KB that 3f07c25 and a9193786 had written, opened by 60d4ba8b | They were kept, and each of 60 landings in their past held exactly its 10 vessels. |
| Barriers in flight, member limits, raised limits, `Timeline`, the index filters, segment release, deferred checkpoints, stored datagram keys and racing logins | Read only, beside the simulator. |
