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
  of the server. At that point we built neither.
- **io_uring** gained 5%, 6% and 19% within a run. That is 1 to 4% of the server, for a second send path
  that container sandboxes commonly forbid. Not built into the product.
- **Reno** in the cluster, one pair of runs at each size: 15.5 against 15.2 cores at 27,000 players, 14.7
  against 14.3 at 30,000, and the same time in `send`. Reno ran second both times. The choice stays the
  operator's.

## QUIC

A second microbenchmark (committed and reverted as "Compare QUIC with encrypted TCP and datagrams for
sends to clients") adds AES-128-GCM and real ngtcp2 connections. Three runs at once, on separate CPUs of
one machine:

| transport | runs | median |
|---|---|---|
| bare UDP, `sendmmsg` of 16, no acknowledgements | 5.1, 5.1, 5.6 | 5.1 |
| TCP through io_uring | 6.9, 7.2, 7.7 | 7.2 |
| TCP with Reno | 7.5, 7.6, 8.5 | 7.6 |
| TCP, default congestion control | 8.0, 8.5, 8.3 | 8.3 |
| ENet, unreliable, not encrypted | 7.4, 7.2, 7.5 | 7.4 |
| ENet, reliable, not encrypted | 8.8, 8.8, 9.1 | 8.8 |
| ngtcp2 DATAGRAM frames, one acknowledgement per 16 | 9.2, 9.3, 9.2 | 9.2 |
| the same, one per 4 | 10.3, 11.9, 11.4 | 11.4 |
| the same, one per frame | 15.9, 16.1, 15.4 | 15.9 |
| ngtcp2 stream frames, one acknowledgement per 16 | 11.6, 10.9, 11.9 | 11.6 |
| the same, one per 4 | 12.3, 11.5, 11.4 | 11.5 |
| the same, one per frame | 17.7, 18.7, 17.2 | 17.7 |

The QUIC rows count the processing of acknowledgements, but no timers and no pacing. ngtcp2 0.12 delays an
acknowledgement by at most an eighth of the round trip, so the rows with fewer need a client that ignores
its timer. **Neither library beats TCP**, presumably because each has as much state per connection as the
kernel, and it is as cold.

## Datagrams beside the stream

Only bare UDP is cheaper, and the TLS connection already has everything that it lacks. So a frame that is
small goes as one datagram, and on any trouble the sender repeats what is unacknowledged on the stream
([docs/datagrams.md](../../docs/datagrams.md)). There is no retransmission over UDP, no reordering buffer and no
congestion window: a loss hands the connection to TCP for a while. This is a protocol of our own where we
had wanted a library. It reuses the TLS record cipher, and has a seeded test under loss, duplication,
reordering, pauses and address changes.

Our first design let a large frame take the stream at any time. The receiver then has to hold stream frames
behind a lost datagram, without bound, because the repair arrives behind them. Sending the unacknowledged
frames first costs a kilobyte or so, and removes that buffer.

42,000 players on 16 nodes, one pair of 15 s runs on one machine:

| | server cores | sends, cores | receives, cores | TCP segments |
|---|---|---|---|---|
| TCP only | 13.3 | 4.15 | 0.45 | 22.7 million |
| with datagrams | 12.4 | 3.15 | 0.40 | 4.7 million |

We had hoped for twice that gain. A datagram costs about 8 µs in the cluster, and over half of that is the
loopback receiver's work. The price is that a lost last frame is repaired after 400 ms, where Linux's TCP
takes about 200 ms plus a round trip.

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

The deadline was later counted from the log entry: see [crowds-and-corrections.md](crowds-and-corrections.md).

## Keeping the datagrams

An outside measurement found that they saved 4% of the CPU, and at 100 ms and 1% loss gave equal waits and lost more
connections. We set out to remove them, and measured first: `steady --scale 0.3` for 20 s, on 16 nodes and 16 of 32 cores.

| server cores | datagrams | TCP alone |
|---|---|---|
| the first release, no loss, three alternating pairs | 5.90, 5.90, 5.94 | 6.27, 6.39, 6.53 |
| with the changes below and [fewer wake-ups](../measurements/cost-per-node.md), 1% loss each way, one pair | 4.72 | 5.04 |

That is 4 µs per frame, or 8%, and 6% under loss. TCP alone added 272,000 segments a second for 160,000 frames. So they stay.

- **Loss.** Every gap used to end datagrams for up to 32 s. Now only frequent gaps do. That alone kept 68% of the frames
  on datagrams at 1% loss in `OnlyFrequentLossMovesFramesToTheStream`: a lost acknowledgement causes a timeout, and its
  delay kept doubling. The delay now starts over once the path has carried 16 datagrams, and the test demands 85%.
- **Reordering.** A replay window, and a buffer of four frames.
- **Lost connections.** An announced frame had 400 ms to arrive, less than TCP's second retransmission. It has 650 ms and
  four round trips.
- **Forgeries** are counted, and retire the key after 65,536.

**They do not win in waits.** In the lossy pair, on loopback, p99 in ms:

| | `update_ack` | `update_delivery` | `command` | `chat` | `landing` |
|---|---|---|---|---|---|
| datagrams | 98 | 176 | 418 | 475 | 209 |
| TCP alone | 72 | 156 | 217 | 258 | 254 |

The first two differ by about the wait for reordering, which has since been limited to paths that have reordered; we did not
measure again. The next two are the repair timeout. Repeating each last datagram early would shorten it, but would nearly
double the datagrams of a sparse flow, and so undo the gain.

We found few frames left to remove. A player receives 6.6 a second, and the `update_ack` and `update_delivery` waits require
nearly all of them. A shorter datagram header would save 6 of 35 bytes, for a second protocol version.

## Tail loss probes, and postponed acknowledgements

The repair timeout still doubled `command` p99 under loss. Repeating every last datagram is too dear, but the client knows which frames matter: each
request gets a prompt reply, and that reply acknowledges it. If the acknowledgement is overdue, the request or its reply was lost. The client then
repeats its frame once, and the node answers a repeated frame with its own newest one. That needs no timer at the node, and no new packet type.

We first had the node repair on the stream. But a node that reads late would take frames in flight for lost, and move its clients to TCP just
when it is overloaded. For the same reason the client's timeout follows the measured response time.

Three groups of 300 bots played on one node at once, through a link with a 100 ms round trip and 1% loss each way. p99 in ms, the round trip
included, in three runs of 120 s on a busy machine:

| | `command` | `update_ack` | `update_delivery` | `chat` | `chat` p99.9 |
|---|---|---|---|---|---|
| TCP alone | 459, 442, 385 | 303, 295, 287 | 369, 360, 360 | 467, 475, 336 | 573, 770, 573 |
| datagrams, released client | 721, 451, 442 | 270, 303, 270 | 360, 360, 344 | 451, 492, 344 | 786, 819, 786 |
| with tail loss probes | 279, 287, 295 | 270, 270, 270 | 336, 344, 344 | 401, 426, 336 | 786, 803, 803 |

Datagrams now equal or beat TCP at p99 in these four waits. `landing` had 300 samples a run, and ranged from 295 to 606 ms in all three rows.
A lost last frame that answers no request still waits for the timeout, which shows in the last column. The CPU of TCP alone was not measured again.

**Acknowledgements.** Each frame of a steady flow reveals the loss of the one before, so a client now acknowledges such a flow about once a
second, and a node's next frame acknowledges a keepalive. A node receives 0.8 datagrams that only acknowledge per player and second, down from an
estimated 1.9, and sends almost none. That saves a fifth of the time in `recvmmsg`, which is under 1% of a gateway, and about 2% of the bots' CPU.
The price: a path that fails entirely under such a flow is repaired after 1,050 ms instead of 400, unless the client has a request.
