# What grows faster than the players

The figures are from [real machines](../measurements/real-machines.md), whose runs this page names by number. Percentages are of one core.

## The subspace directory

Every loop applied every change of every subspace's population. In run 3, at 240,000 players, that was 2% of each loop and 7.8% of a gateway of three loops, and it grows with the universe.

| option | why not |
|---|---|
| Query all shards for each sync and listing | A listing's counts and total need a merge over 96 shards. |
| One directory, at the leader of shard 0 | Every player's listings would run on one commit loop. |
| A loop subscribes when it first needs the directory | Bots rarely list, but real clients do, so only the benchmark would gain. |
| **One per node, kept by the main loop behind a mutex** | Chosen. Reads scale with the gateways. Barriers run on the main loop's links, since they rely on those links' order. |

Subspaces of one player also left the index by population, and expiry became a heap. Together: **7.8% to 1.4% per gateway** at 240,000 (run 9), and 3.8% at 600,000. The parts were not measured separately.
Each node still holds the whole directory.

## Chat

`chat` had a p99 of 442 ms in run 3. A loop estimated a channel's readers from its own share, and a regional channel's readers sat on few gateways, so it got the delay of a broadcast.
Gateways now report their counts, when those change by an eighth, and the leader adds them up. In run 9, on worse hosts, the p99 was 184 ms.

| rate limit | why not |
|---|---|
| On every public channel | It breaks small, busy channels, which cost nothing. |
| At the sender's gateway | A sender need not have joined, and all gateways would admit a burst at once. |
| **By readers, through the log** | Chosen. The leader proposes `LimitChannelCommand` when a channel crosses the threshold. |

The first version compared the limit with the applied state. A new leader lifted it for the first gateway's report, saw it still set at the second's, and left it lifted; the test of a leader change found that.

## Reverted: a gateway's links once per millisecond

A gateway's main loop went from 7% busy at 60,000 players to 17% at 240,000, mostly in wake-ups and sends. We aligned its reads and writes to a grid of 1 ms, and expected to halve that. In run 4, 20 gateways had it and 20 did not:

| | frames sent per second | main loop busy | node's cores | acknowledgements over 25 ms |
|---|---|---|---|---|
| grid | 7,700 | 18.3% | 1.496 | 43.7% |
| none | 10,340 | 20.9% | 1.501 | 40.8% |

The node's CPU did not fall, so the commit was reverted. That run's views had failed, so the gateways carried less than their full load.

## Feeds among slow nodes

With ten cells, some replica always had a slow-node verdict. Run 4 showed three faults in how feeds follow verdicts:

- Two slow replicas left all feeds to the third. Now a replica is avoided only while it is the only slow one.
- A move restarted the loads of the previous move. Now a feed that still reloads is neither moved for slowness nor planned anew.
- Feeds returned only after all routes of the cluster had been stable for 15 to 30 s, which never happened. Now each feed waits only for its own shards. This has no test of its own.

Moves off slow nodes fell from 4.4 to 0.9 a second per gateway in run 5, which had other hosts and other changes too. **It did not save that run.** A verdict needs only 15 ms of round trip, which hurts
acknowledgements but hardly a view, and the move costs the other replicas half as much load again. Feeds now [move only if the receivers have the capacity](feed-shedding.md).

## The shard count

A universe keeps its shards, so a large default would let it grow without a split. On three data machines with 60,000 players (runs 6 and 8, one each):

| shards | cores | main loops busy | `update_ack` p99 |
|---|---|---|---|
| 24 | 10.5 | 53% | 24 ms |
| 96 | 11.7 | 70% | 38 ms |

That is 11%, against the 3% that we would accept, and it falls on the commit loop. **The default stays, and growth beyond 24 data nodes needs a split**, which is not built. 24 shards fill eight cells with one leader per node,
and [growth to twelve nodes](../measurements/growth.md) works. A split at restore is the smaller step, since a backup is one cut with no mailbox in motion; it costs an outage, which an online split would avoid.

## A change of leader

Each node attaches to a new leader, and gets the shard's populations. The leader also sent all departures of the last minute, by our estimate 12,000 for each of 86 nodes. `Attach` now names the time up to which the node has them. That gain was not measured.

Every node kept a shard's populations in a sorted array, which moved thousands of entries per change. With a hash table, following them takes **1.5% of a gateway's core instead of 4.7%** at 600,000 players (profiles of runs 16 and 11, which also differ in their compiler, and the second of which had failed).

The same change of leader made [every reader of a channel read its backlog](../bugs/leader-change-multiplies-chat-reads.md).

## Fewer shards instead of a split

We had assumed that a data node needs a shard to lead, so that 24 shards end at 24 data nodes. It needs only a replica: 24 shards fill 12 cells with two scene loops per node, or 24 cells with one. Fewer shards also mean fewer leaders for each gateway to write to, and fewer feeds that
each query a scene. Run 16 served 612,500 players on the 24 shards of a small universe, with 9,900 frames a second per gateway instead of 14,000, and `GrowsToThreeDataNodesPerShard` covers the growth. **A split is still not built**, so a shard's leader bounds a
universe of 24 shards; the main loops were 60% busy at the median and 81% at worst.

The limit of 48 data nodes is now 192. Only the test's search for a cover was exponential; it now runs on each cell by itself. Run 17 had 60.

## Not changed

- Attachments, barriers and chat subscriptions are still per loop, and progress frames per loop and shard. In run 11 a leader spent about 1% of a core in `AttachmentSet`, and passed 600 barriers a second, so merging them gains little. What costs is the frame per round
  between each gateway and each leader: a gateway's main loop takes 0.09 cores at 60,000 players, 0.20 at 600,000 and 0.25 at a million, mostly in system calls and wake-ups. Each such frame carries updates.
- Scene queries and matching are still over half of the growth at 600,000. More cells divide neither the queries nor the scenes that each cell holds.
