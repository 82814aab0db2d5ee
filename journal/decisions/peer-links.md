# Peer links and placement

Services keep soft state per peer, so a link must deliver a prefix of what was sent, and both ends
must learn within a second that it has ended. Times below are bounds that the tests assert in
simulated time.

## Who dials

The first design let only the higher id dial, which needs no tie-break. It cannot repair a node that
has the highest id, an empty disk and no seed addresses, because nobody dials it. So the other end
dials too, as a fallback every 300 to 900 ms, and both ends keep the connection that the higher id
dialed. A wiped node has the topology again within 2 s. The price is that data nodes also dial
absent gateways, and a proxy needs an address override at both ends.

Refusing nodes that the topology does not list was dropped as well: a removed node would never learn
of its removal. Only another cluster id or protocol version is refused; mutual TLS does the rest.

## Failure detection

Keepalives go out after 150 ms without a frame, and 800 ms of silence closes a link. Silence is
counted in 50 ms ticks, not read from the clock: a stalled loop ticks once when it resumes, so two
ends that both pause for 10 s keep their link. A node that alone stalls for over 800 ms is silent,
and its peers close the link. Bytes of an incomplete frame count as traffic, since a 16 MiB message
may take longer than the timeout.

| fault | bound |
|---|---|
| connection reset | up again in 210 ms |
| half-open connection | up again in 1.1 s |
| one-way partition | down at both ends in 1 s |

If the close is lost too, the second end needs its own timeout, 1.6 s in all by calculation.

A service that starts after a link came up has missed messages. Registering it resets the links,
which reuses the recovery that every service already has.

## One link cut

Both ends of a cut link keep their majorities, so nothing fails over, yet the mailboxes, shard links
and feeds between them stop. In `faults`, commands and syncs waited 7.9 s of an 8 s cut.

| option | verdict |
|---|---|
| One end gives up its leaderships and players | On paper only. The ends must agree on which without talking, it costs thousands of reconnections, and a gateway with one bad link could evict a healthy data node. |
| Each service forwards its own messages | On paper only. Three services would each need ordering and link-down rules for two paths. |
| **The unchanged link runs over a tunnel through a third node** | Chosen. Hello, sequence numbers and keepalives stay end to end, so the guarantees need no new argument, and the relay keeps no state. |

A tunnel is tried 200 ms after a link goes down, so that a direct redial wins after a mere reset. With
real processes the relayed link was up 0.8 s after the cut. A random relay is tried every 200 ms; asking
peers whom they reach would need gossip that grows with the square of the node count. Frames travel in
16 KiB segments, because a stored and forwarded 16 MiB frame would look like silence.

The return to the direct link is an ordinary link reset. Moving a live link would need both ends to
agree on a position in the stream while they may dial each other at once. The reset costs one resend
and one feed reload per repair, which `after_return` in the benchmark's report shows.

A tunnel has one relay. Two nodes without a common neighbour stay apart.

## Placement

Greedy copysets came first. A test that measured the cover greedily needed up to half of the nodes
(16 of 32 on 4 machines), so copysets became consecutive runs on a ring. The figures did not change:
the greedy measurement was at fault, because it takes every fourth node and leaves single copysets
between them. A backtracking search shows that the ring has a cover of ceil(n / 3) nodes for 3 to 50
equal machines of 1 to 8 nodes.
Greedy copysets remain for machines of unequal size, where a ring would repeat a machine.

A review found the backtracking test sound (its pruning can only reject) but weaker than the test that
it replaced: it shows that a small cover exists, while gateways choose greedily. Measured with the real
`plan_feeds()` for every gateway, on machines of one node:

| nodes | optimum | greedy: mean, maximum | with the tie-break: mean, maximum |
|---|---|---|---|
| 8 | 3 | 4.0, 4 | 3.0, 3 |
| 16 | 6 | 6.4, 8 | 6.0, 6 |
| 20 | 7 | 8.0, 10 | 7.1, 8 |
| 32 | 11 | 11.7, 13 | 11.0, 11 |
| 47 | 16 | 17.6, 19 | 16.2, 17 |

The tie-break prefers a node next to the covered part of the ring. `FeedCoverTest` now holds the real
planner to the optimum plus one, for 3 to 48 nodes.
