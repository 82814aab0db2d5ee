# One leader per cell, chosen by latency

## Problem

At 612,500 players, `update_ack` had a p99 of 62 ms even on the best gateway ([run 16](../measurements/real-machines.md#the-second-series)). Each of the 24 leaders held 4% of the updates, so the slowest decided the p99. Leaders on hosts that
withheld two cores had round trips of 7 to 15 ms, against 2 to 4 ms elsewhere. That is below the 15 ms of a [slow-node verdict](slow-nodes.md), and meanwhile 12 of the 36 data nodes led nothing. A gateway also exchanges a frame per round with each node that leads.

## Options

| option | why not |
|---|---|
| A lower limit for verdicts | A verdict also moves feeds and players, and compares a node with peers that are not its replicas. |
| Each leader decides | The placement's preferred leader would take the shard back, and gateways and the load planner read that too. |
| The two quickest nodes of a cell lead one shard each | Measured below. It saves no frames, and still needs two good hosts of three. |
| Stolen time as the signal | It misses slow processors: one leader had round trips of 8 ms with 0.3 cores withheld. |
| **The controller gives all shards of a cell to one node, and replaces it when its round trips are long** | Built, measured and [reverted](#choice). |

It applies only with more data nodes than shards, and at least as many gateway-only nodes. A smaller cluster needs all main loops as leaders, and without enough gateways the players would follow their leader.

A leader is replaced when its mean round trip over 10 s exceeds 1.5 times a partner's plus 2 ms. Leading lengthens a node's own round trips, so an overloaded cell could rotate for ever. A replaced node is therefore judged by its last
figure as a leader, for one minute, doubled by each replacement up to an hour. A cell whose replica catches up keeps its leaders, since only they retain that replica's entries. At most four cells change in 10 s, in one topology.

## Measurement

One run alternated the policies on the same 36 + 50 machines, with 600,000 players, no profile guidance and no check. Each phase lasted 25 to 55 s, from 17 s after its policy was set. Hosts withheld up to 1.9 cores on average.

| phase, in order | leading nodes | main loops, cores: gateways, data nodes | `log`, cores | p99, ms: `update_ack`; worst window's `update_delivery`, `landing` |
|---|---|---|---|---|
| even | 24 | 10.2, 18.2 | 2.2 | 80, 160, 336 |
| **this design** | 12 | 9.0, 16.7 | 1.6 | 86, 242, 377 |
| the two quickest | 24 | 10.4, 18.6 | 2.2 | 68, 172, 225 |
| each cell's first node | 12 | 8.7, 16.7 | 1.6 | 43, 111, 180 |
| even | 24 | 10.2, 18.7 | 2.2 | 51, 125, 250 |
| **this design** | 12 | 9.0, 16.7 | 1.6 | 72, 172, 377 |

**One leader per cell saves 3.7 cores, or 2.5%,** and 30 to 40% of the peer frames on the gateway that we read. **The run shows no shorter tail.** We had expected one, but hosts change within tens of seconds, and that decided each phase.

Both phases of this design had an episode in which 10 to 25% of the median gateway's acknowledgements were late, for about 25 s. Within 2 s of the planner's next transfer, that share fell to 3 to 10%. One node with both shards doubles what a slow host costs,
so the selection stays as the counterpart of that saving. The transfer came 11 s after the decision, because a preferred leader first had to keep up for 10 s. That delay protects a node that has just restarted, so it no longer applies
when the controller chooses another follower. That change has only a test in virtual time of its own.

**The [last run at that size](../measurements/real-machines.md#the-third-series) had a longer tail than run 16,** which had 24 leaders: the median gateway's p99 was 76 ms against 68. Hosts, layout and other code differed too, so that does not isolate this design.
It moved 11 cells in 140 s, which the hosts' drift explains but which is hardly at rest. In a cell without a quick node, the leader's main loop was 80% busy with both shards, and feeds pass through that loop. Splitting such a cell's shards again is the next thing to try.

That run also found a bug. A replica that serves may still be far behind: the leader changed 4 s after one had installed a snapshot, and it needed a second. The planner now also reads the leader's count of its lag. That fix has only a unit test.

## Choice

**The design is reverted,** as "Revert the choice of one leader per cell". Its purpose was a shorter tail. In the alternating run, `landing` p99 was 377 ms in both of its phases against 336 and 250 with even leaders, and `update_ack` 86 and 72 ms against 80 and 51.
The last large run was worse too, and its leaders never came to rest. That evidence is noisy, but none of it favors the design, and 2.5% of the CPU does not pay for a missed wait. Leaders are even again, as in run 16. The code without it has not run at that size since.

## What a transfer costs

We had guessed 50 ms. When 18 leaders changed at once, 40% of a second's deliveries were late. A profile of one transfer, with 25,000 players in the shard and 83 nodes, showed a new leader that was saturated for 200 ms:

| main loop, ms | before | after |
|---|---|---|
| counting the logins by subspace, and the first scan | 28 | 30 |
| answering the attachments | 58 | 36 |
| chat subscriptions | 15 | 18 |
| share of that second's deliveries that were late, in four transfers of one shard of two | 14, 11, 15, 8% | 7, 6, 13, 6% |

Each attachment had copied the shard's populations into a tree; it now sends a list. The two runs had different hosts. What remains is proportional to the shard's players, which a follower could prepare before it takes over.
