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

## Aligned rounds

The figures in this section come from real clusters on a 32-core virtual machine, one run each.

Limiting all output was the mistake. Each of a commit's four steps waited for a round, so rounds had to
be short, and 16 nodes made 8,000 syncs a second at any load. Now only proposals wait, and every busy
node proposes at the same multiples of 8 ms in cluster time. One sync then covers all leaders,
acknowledgements follow it at once, and commit indexes, heartbeats and reads share the next frame. The
price is that a follower applies one round after its leader.

`steady --scale 0.1` on 6 nodes:

| | cores | log threads | `update_ack` p50 / p99, ms | `update_delivery` p99 |
|---|---|---|---|---|
| rounds of 2 ms | 4.46 | 0.40 | 7.7 / 30.7 | 94 |
| aligned rounds of 8 ms | 3.87 | 0.19 | 9.7 / 24.1 | 88 |

Wrong guess: that a sync costs the same whatever the rate. About a quarter of the syncs still took half
the CPU. On this machine one costs 150 to 200 µs, for three requests to a virtual disk: the data, the
inode (ext4 without a journal writes it for the modification time) and the flush.

`steady --scale 0.25` on 16 nodes with pinned loops, each row on top of the previous one:

| | cores | log threads | their context switches/s | `update_ack` p50 / p99 | `update_delivery` p99 | kept |
|---|---|---|---|---|---|---|
| sync 2 ms into the round | 5.75 | 0.38 | 9,075 | 8.4 / 13.1 | 90 | |
| `O_DIRECT`, among many other commits | 6.64 | 0.43 | 9,503 | 9.0 / 14.8 | 90 | yes |
| sync when all busy leaders' entries have arrived, after 5 ms at most | 6.82 | 0.51 | 10,190 | 7.8 / 14.8 | 92 | yes |
| rounds of 12 ms | 6.05 | 0.35 | 7,392 | 9.2 / 17.4 | 98 | no |

- `O_DIRECT` gains nothing for small records in reused segments. It stays for what it gains at saturation
  ([../measurements/write-path.md](../measurements/write-path.md)). The rise of the total in that row is unexplained.
- Waiting for the leaders was meant to avoid second syncs on overloaded nodes. At this load it made
  slightly more syncs, and lowered the median. It was not measured under overload.
- 12 ms is the largest remaining saving, but leaves `update_delivery` no margin. It is
  `replication.round_interval_ms`.

Not built: submitting the write from the loop with io_uring, which would save two thread wake-ups per
sync, about 0.1 cores; and sending promptly to only one follower, which would delay the feeds of the other.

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
