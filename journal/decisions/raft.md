# The Raft core

## Problem

A node hosts about 100 groups that share one write-ahead log and one link per peer, each committing
up to 1,000 entries a second. The core must batch across groups, run in the simulator, and survive
an old or empty disk ([restart-rule.md](restart-rule.md)), which changes the commit, vote and
membership rules. So it is written here, as a state machine without I/O.

## Decisions

The alternatives were weighed on paper; only the chosen ones were built.

| question | rejected | chosen |
|---|---|---|
| Responses that wait for the disk | Queue each one behind its write. The queue grows with disk latency, and reads wait for unrelated entries. | Keep two numbers, the verified and the durable index, and derive one response per output. Heartbeats are answered at once. |
| Stale responses | Separate mechanisms for read rounds, obsolete rejections and restarts. | One sequence number, raised by the leader and echoed by followers, does all three. |
| Committed entries | Copy them into the output. | The host reads them from the log, so it can slice a long backlog. |
| Follower reads | A heartbeat round per batch. | The request proves that its sender was in the leader's term after the read began. Sender and leader are a quorum of three, so a read is one round trip. |
| When to send a snapshot | As soon as a peer's next entry is compacted, which streams data to dead nodes. | When the peer rejects a probe at the start of the log. |
| Replica moves | The host proposes single changes. | `reconfigure(voters)` picks the next safe one, because the restart rule depends on their order. |
| Election after a lost link | A short random timeout: two followers often draw the same tick. | Followers wait 1, 3, ... ticks by rank. One that refuses a pre-vote for a lagging log campaigns on its next tick. |

A leader sends entries while it writes them, but commits only what its own disk has. A slow leader
disk therefore delays commits although two followers could form a quorum, and the host must make
such a leader step down.

## Cost

`raft_benchmark` commits one entry at a time on three in-memory replicas, encoding included. Three
runs on an 8-core machine that was busy with builds:

| entry | CPU for all three replicas | messages |
|---|---|---|
| empty | 1.7, 2.1, 2.0 µs | 6 |
| 1 KiB | 3.0, 2.9, 2.9 µs | 6 |

That is about 1 µs per replica and entry, or a tenth of a core at 100 groups and 1,000 entries a
second each. Two of the six messages only carry the commit index, which rides on the next append
when one is ready.

## Do the tests find bugs?

`RAFT_SEED_COUNT=3000 build/release/test/raft_test` runs 3,000 random schedules in 25 s: 228,000
entries committed under faults and 35,000 lost disks. Eight bugs were then inserted one at a time,
with the default 300 seeds:

| inserted bug | result |
|---|---|
| commit an earlier term's entry by counting | a check aborts |
| vote below the vote floor | a check aborts |
| count the leader's unsynced copy | random schedule 82, two scripted tests |
| accept a read response meant for an earlier incarnation | random schedule 4, one scripted test |
| vote in a term learned during recovery | scripted test only |
| keep a restarted peer's match index | scripted test only |
| do not ask learners during recovery | **missed**; a scripted test was added |
| let a replaced entry's write count for its replacement | **missed**; a scripted test was added |

So 300 random schedules miss bugs that need three or four coincidences. Scripted cases and the
exhaustive model have to cover those.

## The two-vessel model

`tests/models/two_vessel_write.pml` checks the protocol above Raft: three shards, two concurrent
writes in every arrangement, 0.9 million states, no violation. Each of these is necessary, since
the check fails without it: mailbox deduplication, raising the receiver's log time to the sender's,
intents holding back the resolved time, a host refusing while it holds an intent, successors
inheriting the pair time, and showing only pair times *strictly* below the horizon.

The model was later compared with `PairWrites` again. It lacked two steps: an attempt that is sent back because its carrier
changed, and the intent of a one-vessel write that awaits an owner's clock. With them it has 3.5 million states and no
violation, and all seven broken variants still fail. An attempt makes one query in the model and up to four in the code; each
further one only raises log times.
