# Hosting many Raft groups on one event loop

The figures here come from the simulator with the production peer links: three nodes, 50 to 250 µs of
network latency, 40 to 600 µs per sync, and tasks that take no time. They count operations and protocol
delay, not CPU time.

## Rounds

Sends (10 to 25 µs) and syncs (about 75 µs of CPU) cost the same whatever they carry. The first plan was to
limit only proposals. That leaves each follower syncing and answering once for each leader's batch, and
each leader sending a commit index for each answer. So all output is limited: a round applies, proposes,
logs and sends for every group that has work, and a token bucket limits the rounds.

18 groups and 20,000 commands/s in all; syncs and messages are those of one node.

| `round_interval` | syncs/s | messages/s | propose to apply, p50 | p99 |
|---|---|---|---|---|
| none | 3,121 | 23,518 | 0.8 ms | 1.2 ms |
| 1 ms | 1,001 | 2,008 | 3.5 ms | 4.0 ms |
| 2 ms (chosen) | 502 | 1,008 | 5.2 ms | 8.0 ms |
| 4 ms | 251 | 506 | 14 ms | 16 ms |

A commit takes up to four rounds. 4 ms would use most of the 25 ms that an acknowledgement may take.
The bucket holds 8 rounds, so at 50 commands/s the p50 is 0.6 ms with every interval.

## Failover

Time from the leader's failure to the next applied command, over 1,000 seeds:

| failure | median | p99 | maximum |
|---|---|---|---|
| killed, so its links close | 21 ms | 30 ms | 30 ms |
| paused or partitioned, first version | 587 ms | 1,366 ms | 1,793 ms |
| paused or partitioned, with a tie-break | 585 ms | 833 ms | 884 ms |

Wrong guess: that randomized timeouts make split votes negligible. There are only 23 distinct timeouts at
a tick of 20 ms, and a node that leads dozens of groups meets the tail often. Now a candidate that receives
a rival's request compares log positions and node ids, and the better one retries after one heartbeat interval.

Timeouts count ticks that have run, not elapsed time, so a resumed process reads its sockets before it
suspects a leader.

## Snapshots

| option | problem |
|---|---|
| Erase the replica and write chunks directly into the store | During the transfer the replica is an empty disk. If the leader fails, the restart rule blocks the group until it returns. |
| Stage under a second key prefix | Every reader would need to know the current prefix. |
| Stage in a file, then install (chosen) | The data is written twice, and installation delays the checkpoints of other groups. |

Raft keeps running during installation and loading; only the state machine is replaced. That also gave a
better answer to a corrupt replica than the planned one, which was to erase it and rejoin through the
restart rule. The damaged replica requests a snapshot and keeps its log and its vote. It erases nothing
until a complete copy is on its disk, so it cannot destroy the last copy, and it needs no third replica.

## Slow disks

A leader commits nothing that it has not synced, so a slow disk stalls its groups. Resigning on a timeout
alone would only pass leadership around among nodes that share one slow device. A leader resigns only if
a follower has stored more of its log than it has. A slow store beside a fast log is not detected.

## Checks

`RandomFaultTest` combines kills, power loss at a random disk operation, pauses, partitions, failed syncs,
old and empty disks, and replica moves. It passed 500 seeds; the suite runs 8. Since the tests passed on
their first run, four faults were put into the code, one at a time, and each made a test fail: no sync of
log records, no rewrite of the last record, no installing flag, and no second logging of unapplied entries.
