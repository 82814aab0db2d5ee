# The transport to clients

## Problem

`send` is the largest single cost: 3.4 of 15.3 cores with 30,000 players. On loopback it also runs the
receiver's TCP input, on a socket whose cache lines were last written by another core.

## Alternatives

A microbenchmark (committed and reverted as "Compare TCP, io_uring, datagrams and ENet for sends to
clients") sends 300 bytes to each of 3,744 clients in random order, evicts the caches, and repeats.
Nothing is encrypted. Figures are the sender's CPU per frame in µs, in three runs on an idle 32-core
machine.

| transport | runs | median |
|---|---|---|
| TCP, one `send` per frame, the machine's default congestion control (BBR) | 9.5, 8.1, 11.2 | 9.5 |
| the same with Reno | 7.8, 7.8, 9.3 | 7.8 |
| TCP through io_uring, 16 per call, registered descriptors | 7.7, 7.6, 10.6 | 7.7 |
| bare UDP, `sendmmsg` of 16 | 5.6, 5.7, 6.6 | 5.7 |
| ENet, unreliable | 5.9, 10.8, 10.8 | 10.8 |
| ENet, reliable | 6.9, 12.5, 11.3 | 11.3 |

- **Datagrams.** The view stream may have no gap, so it needs the reliable mode, and ENet's
  acknowledgements cost what TCP's do. Bare UDP bounds the gain of any protocol at 40% of the sends, 9%
  of the server. ngtcp2 was not measured; it also acknowledges in user space. Neither was built into
  the product.
- **io_uring** gained 5%, 6% and 19% within a run. That is 1 to 4% of the server, for a second send path
  that container sandboxes commonly forbid. Not built into the product.
- **Reno** in the cluster, one pair of runs at each size: 15.5 against 15.2 cores at 27,000 players, 14.7
  against 14.3 at 30,000, and the same time in `send`. Reno ran second both times. The choice stays the
  operator's.

## Fewer frames

The delivery delay was 50 ms, less 2 ms of slack, and a close flight sends every 50 ms: each of its
updates just missed the previous frame. With 62 ms, two share one.

| 18,000 players, one run each | frames/s | `update_delivery` p99, ms |
|---|---|---|
| 50 ms | 137,700 | 82 |
| 62 ms | 123,900 | 94 |

Of the remaining frames, 31% carry a reply, 62% a near update, and 5% only chat or a keepalive.
Acknowledgements cannot wait, and already carry whatever is pending.

A chat message passes two logs before it reaches a gateway, so with the same delay it was the first wait
to be missed (113 to 135 ms at 45,000 players, against 102 to 115 for updates). It now waits two thirds
as long.

Not tried: a deadline counted from the update's arrival at the cluster rather than at the viewer's
gateway. It would allow a longer delay on average, and shorten it under load.
