# Several event loops in one node

## Problem

A node was one loop. On a data node it committed writes and also served every view, so a crowd or a partner's failure saturated it while
other cores idled. In `combined` with the loss of one machine of three, 3f07c25 missed nine waits, and writes and views both waited 39 s
([time-accounting](../measurements/time-accounting.md)).

## How loops address each other

| option | why not |
|---|---|
| Each loop has its own sockets to every peer | Links grow with the square of the cores, which is today's limit. |
| A loop is a pseudo node, with its index in the high bits of `NodeId` | No signature changes, but a node id and a loop address could be mixed unnoticed, and released ids may use all 32 bits. |
| One `ShardClient` and one `ViewService` per node, shared by the loops | Every reply and version would cross one more thread, and that thread would do a large part of the gateways' work. |
| **`Endpoint{node, loop}` in `PeerNetwork`** | Chosen. The shard link and the feeds are unchanged, so their proofs and the simulator's checks still apply. |

The main loop relays for the others. A message carries the id of the link that its sender saw, so nothing meant for one link enters the next.
Each loop has its own `PeerRouter`, fed by the same announcements, which needs no snapshot and no lock.

What is still per loop, and should be per node: the attachments to shard leaders, the barriers, the subspace directory and the chat subscriptions.
Links, frames on the wire and the definition cache are per node.

## One port

All gateway loops watch one listening socket. We did not use `SO_REUSEPORT` for TCP: it hashes connections to a loop whether or not that loop is busy.
The accepting loop looks up the site, and passes the connection on before the Welcome. Only the transport has state then: the socket, two TLS keys and, for a
WebSocket, one pending read. For UDP the loops do use `SO_REUSEPORT`, with a two-instruction classic BPF program that needs no privilege. It selects the
socket by the first byte of the connection id.

An online player changes loops by reconnecting to the same address, with a reservation that names the new loop. WebSocket clients follow no redirect, so they stay on
the loop of their login. Moving a live session needs its requests, view and chat cursors to be handed over, and its datagram path to be renegotiated. We did not build that.

Two mistakes, both from state that a moved login did not take along or wait for: it lost its request for the bodies in the Welcome, and a restarted
node got players from the pool before it had caught up.

## The descriptor limit

Our test machines allow 20,000 descriptors per process, and that cannot be raised there. One process then holds about 17,000 players, and a machine must take 33,000 when
another fails. So the benchmark gives each machine one data node and one or two gateway-only nodes. **One process per machine has not run at full size.** The extra
processes cost a relay thread each (0.2 cores in all), and their feeds pass through TLS and a socket instead of memory.

## Measurements

One run each on a 32-core machine, 21 server CPUs, unchecked, without profile guidance. Each machine had a main loop, a scene loop and four gateway loops.

| `steady` | cores | `update_ack` p99 | loops busy: main, scene, gateway |
|---|---|---|---|
| 3f07c25 with profile guidance, 16 nodes on 16 CPUs | 9.62 | 25.1 ms | |
| loops bound to CPUs | 10.00 | 20.5 ms | 48, 44, 55% |
| loops unbound | 10.65 | 21.5 ms | 51, 47, 59% |

The difference between the last two is within the drift of one host. `cluster configure` leaves the loops unbound, because it cannot know that the CPUs are the node's alone.

In `combined_machine_loss`, every wait held until the storm. After the kill, writes waited up to 11.7 s and views 10.9 s. The gateway loops then stayed 90 to 94% busy and the
scene loops 88 to 96%, while the main loops stayed under 60% and the seventh CPU of each machine was 70% idle. So a node of fewer than eight CPUs now leaves none to the
background threads.

Main loops that relay for gateway loops no longer sleep between rounds, since a reply from a remote leader could wait 4 ms for that. This was in all three runs, and is not measured by itself.

## The routing hint

A login is routed by the player's site, so that a crew shares one scene on one loop. The node looked that site up in the shards. After a machine's
failure, the look-up waits for elections and saturated reads and then times out, which scatters the crews over the loops just when CPU is short.

Since e527183d the node sends the site and crew keys as an opaque `routing_hint` whenever the crew changes, and with a redirect. A reconnecting client
copies it into its `Login`, and no look-up is made. A forged hint selects only among the gateways that have capacity.

## How many loops of each kind

`combined_machine_loss --duration 150` at e527183d, on 21 CPUs, unchecked, without profile guidance, with 8 ms rounds. One run each. Loops are per
machine of 7 CPUs, beside the main loop. Waits are the worst window's p99 in ms.

| scene + gateway loops | write gap | view gap | cores | `update_ack` | `update_delivery` | `landing` | degraded view time | write gap after the machine's return |
|---|---|---|---|---|---|---|---|---|
| **1 + 5, bound** (the default) | 2.3 s | 4.8 s | 11.6 | 336 | 242 | 295 | 1% | 2.1 s |
| 2 + 4, bound | 3.2 s | 5.5 s | 11.8 | 49 | 426 | 5,243 | 3.8% | 0.2 s |
| 2 + 6, unbound | 2.6 s | 5.0 s | 12.6 | 672 | 418 | 287 | 1.6% | not noted |

The first run took 13.7 GiB, had a p99 of 135 ms for `command` and 201 ms for `chat`, and a bot lag of 34 ms. After the failure its gateway loops were 85 to 88% busy and
its main loop 72%. During the second run the host withheld 1.4 cores, so that row is pessimistic.

We kept 1 + 5, which had the shortest gaps after the kill, the least CPU and the fewest degraded views. It is not best in everything: 2 + 4 had a far better `update_ack`
and gap after the return. No layout met every wait, and one run each does not establish the smaller differences.

At 92de0b87, with 1 + 4 loops, the gaps were 11.7 and 10.9 s. Five changes lie between that run and these, and **were not measured separately**: the routing hint, the fifth
gateway loop, the readiness condition that keeps players from a restarted node until it has caught up, cheaper handshakes in the bots, and feeds that keep sending differences
without credit. The handshakes are a change to the benchmark, not to the server.

[loop-layout](../measurements/loop-layout.md) has the later runs with profile guidance.

## Not done: TLS resumption

22,000 players reconnect after the kill, and the bots took 10.5 of their 11 CPUs meanwhile. Resumption would spare both sides the certificate. It needs a ticket key that all
nodes share, and a session that belongs to one client and one cluster. One session per TLS context would have been simple, but real nodes have different host names, so it would
have helped only the benchmark.
