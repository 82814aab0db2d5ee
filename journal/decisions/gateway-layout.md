# Few data nodes, and gateways by site

## Problem

With shared tables, `steady` still took 0.99 of the release's CPU. A table had little more than one viewer, because a crew's
players were at their shards' leaders, and an update went to 6.3 of the 16 nodes. Serving a crew from one node had saved
nothing ([crew-affinity.md](crew-affinity.md)): all 120 links then carried commands and replies in every round.

All runs are `steady` on 16 nodes and 16 of 32 cores, unchecked, for 15 to 30 s, without profile guidance. Each is a single
run. One host's speed drifted by 8% within minutes, so we compared the cost of one datagram, which no variant changes.

## The best case first

Before designing anything, we let the bots choose their gateway. 60,000 players, one host:

| data + gateway nodes | players placed by | shards | cores | GiB | MB/s between nodes |
|---|---|---|---|---|---|
| 16 + 0, the release | shard | 96 | 13.8 | 12.2 | |
| 16 + 0, saturated | shard | 96 | 14.8 | 12.5 | 76 |
| 16 + 0, saturated | shard | 24 | 13.7 | 13.2 | 73 |
| 6 + 10 | chance | 24 | 12.9 | 11.8 | 102 |
| 6 + 10 | site | 96 | 11.8 | 9.6 | 60 |
| 6 + 10 | site | 24 | 11.2 | 9.4 | 56 |
| 6 + 10 | crew | 24 | 10.9 | 9.9 | 68 |
| 4 + 12 | site | 24 | 11.0 | 8.6 | 56 |
| 3 + 13 | site | 24 | 11.4 | 8.4 | 55 |

So the layout alone saves under a core, grouping 1.7, and fewer shards 0.7. Sites and crews are equal within the drift. We
chose sites, because a warp does not change a player's site, and so moves nobody.

## Design

- **A site is a cell of angular momentum,** which a coasting vessel keeps. It ignores the phase, so all equatorial orbits of one
  height are one site. With cells of 1/16 radian, two such sites would each have had about 4% of the players; 1/32 spreads them.
- **The focus is read before the login,** at the player's own time, because a redirect that depended on the vessel's head would
  leak a few bits of the future. Moving the player after the first landing would have doubled the landings.
- **Bounded loads.** A home that is 4% above the mean passes players on by site and subspace, so a crew is on two nodes at most.
- **Crowds are never gathered,** and leave a node that is under pressure. Their views cost several times the mean.
- **Gateways have no links to each other.** They poll the leader of shard 0 for the loads. Without an answer, nobody is moved.
- **A small population uses few gateways.** With 1,200 players, twelve gateways took 1.36 cores in all and two took 0.93; the
  release took 2.96.
- **Clients are still told of data nodes.** We first advertised only the pool. The simulator's check of address lists refused
  that, and rightly: a client whose gateways are all unreachable should still find the cluster.

## How many data nodes

We chose 4, then 6, then 4 again. Full-size `failover`, on a slow host unless stated:

| | data nodes' loops in `steady` | gaps, s | view time degraded |
|---|---|---|---|
| 4 + 12 | 66% | 3.3 and 40 | 4.9% |
| 6 + 10 | 35 to 41% | 1.6 and 3.5 | 7.5% |
| 6 + 10, with cheaper data nodes and relevancy passes | 33% | 0.5 and 1.9 | 8.5% |
| 4 + 12, the same build, while the host was faster | about 40% | 0.3 and 0.7 | none |

With ten gateways, the storm saturates those while two and a half of the data nodes' cores idle.

## Acknowledgements

Forwarding costs `update_ack` more than the 2 ms that we expected. At 42,000 players on 6 + 10, against the release's 8.4 ms at
p50 and 15.6 at p99:

| batch leaves before the round | the gateway sleeps | cores | p50 | p99 |
|---|---|---|---|---|
| 1 ms | 4 ms at a time | 8.57 | 12.3 | 24.6 |
| 2.5 ms | 4 ms at a time | 8.60 | 12.8 | 23.6 |
| 1 ms | never | 9.16 | 10.8 | 21.0 |
| 2.5 ms | never | 8.84 | 11.8 | 21.5 |

A gateway now sleeps once per round, for the 3 ms after its batch in which no reply is due. Rounds of 6 ms gained 1 ms, for 0.1 to
0.4 cores.

A temporary build switched between eight variants every 0.7 s, so that the host's drift hit all alike. At 54,000 players on
4 + 12, a sync started 2.3 ms into the round at p50, and took 1.1; an entry was committed after 3.4 ms and answered after 4.5.

| variant | sync starts, p50 | acknowledgement within two gateways, p98 | kept |
|---|---|---|---|
| unchanged | 2.3 | 18.9, 19.1 | |
| followers apply only once the sync has started | 1.7 | 17.2, 18.0 | yes |
| a sync waits 2 ms for late leaders, instead of 5 | 2.3 | 20.4, 20.6 | no |
| background threads in `SCHED_IDLE` | 2.3 | 17.9, 18.1 | no: it may starve checkpoints, and loops were still preempted for 4 ms |

The benchmark's own sampling took 55 ms of a server CPU every second, mostly a data node's, since those idle most. It now runs on the
bots' CPUs.

## Frames

A frame costs 7 to 8 µs in the kernel, which is half of a gateway's time, and this layout needs 8% more frames than the release.
By their first cause, 25% are replies, 58% near versions, 5% only the pilot's own version, and the rest chat, far vessels and
keepalives. At a shard's leader, the own version had shared the frame of its acknowledgement.

| at 42,000 players on 6 + 10 | frames/s | data nodes' loops | kept |
|---|---|---|---|
| feeds collect writes for 10 ms | 300,000 | | |
| feeds send with every round | 296,000 | 1.21 cores | yes |
| and each shard is fed by its leader | 272,000 | 1.54 cores | no |

The last is committed and reverted as "Feed each shard from its leader": every scene is then queried on six nodes instead of two, and
the totals were equal within the drift. Letting the own version wait for the next frame would save those 5%, but the protocol promises
it within the delivery wait.

## What grouping uncovered

- **Tables never merged.** One stall of a shard divided a crew's table for the rest of its scene's window. At 42,000 players there were
  14,100 tables for 9,150 scenes; with merging, 60,000 had 17,600 for 13,700.
- **Corrections got faster, and dearer.** A write that is live for one viewer of a gateway skips the data node's 500 ms. Viewers in later
  subspaces now wait until it is 740 ms old, and get it with a tick.
- **Each refresh read the log time of every crew member.** It now asks one player per shard, the same for the whole gateway.

The last two and the data nodes' first round of changes took 8.57 cores to 8.00; they were not measured apart. Nor were
checkpoints every 20 s, for which a benchmark of one data node projected 0.2 cores.

## The loss of a machine

`machine_loss --scale 0.66` has 39,600 players on four machines of four nodes. After the kill, about 10,000 reconnect:

| | write gap, s | view gap, s |
|---|---|---|
| 16 + 0 | 3.1 | 4.6 |
| 4 + 12 | 3.8 | 5.4 |
| and each client knows a standby gateway | 4.1, 3.9 | 4.8, 5.7 |
| and idle clients spread their reconnections over 3 s instead of 0.6 | 0.8 | 3.6 |

We expected the standby to do it, since it keeps crews together and clients off the data nodes. But a gateway manages about 300 logins a
second, so the handshakes queued until they timed out, and the clients then dialed data nodes after all. A client that gets a request ends
its delay at once, and now finds no queue. We did not measure the longer delay without the standby.

The first run's clean restarts took the cluster down for 97 s. That was the benchmark, which stopped a machine's nodes one after another,
until the next machine's turn. With that fixed, a restart of a fresh cluster had gaps of 0.3 and 0.4 s. **Restarts 30 s apart had view gaps of 3.2 to
5.6 s.** We suspect that feeds then move to a node that has had no scene since its own restart, and so cannot resume them; this is not traced.

Skipping a move that has to wait for its pace, instead of waiting for it, made the return of a gateway's players slower, and was taken back.
Unbinding the data nodes' loops from their CPUs raised `update_ack` p99 from 28 and 32 ms to between 39 and 60.

## Result

With profile guidance and three alternating runs on a fast host, `steady` takes 0.83 of the release's CPU; single runs on slow hosts had
given 0.74 to 0.80. The target of 0.67 is missed. `update_ack` p99 rose from 17 to 25 ms on the fast host, and fell from 38 to 28 on a slow one.
Four data nodes did not hold `combined` on a slow host; we did not measure which nodes saturated.

## Not run: 180,000 players

They need several machines for the nodes and for the bots, with 1.3 million datagrams a second between them. The machines that we can
borrow carry their traffic through tunnels in user space, at about a core for a few hundred Mbit/s of full packets. Such a run would measure the
tunnels. The open question is whether 12 data nodes, each with links to 36 gateways, stay within 1.25 times the cost per player.
