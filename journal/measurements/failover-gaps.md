# Failover gaps

## Problem

Writes must resume within 2 s of a fault, for every bot. The first two runs of `faults --scale 0.05`
had write gaps of 1.1 to 1.3 s after a kill, 1.5 to 1.8 s after a pause, mostly 2.2 to 5 s after a
partition, and once each 32 and 34 s. The simulator elects a leader within 0.9 s, so the time was
elsewhere.

## Changes

The first three were measured only together, and with the fourth, so none has a gain of its own, and
the figures before and after are not strictly comparable.

1. A cut-off node kept its players for at least 0.9 s. The link's silence timeout went from 800 to
   600 ms, and the gateway now sends them away as soon as it also sees no majority.
2. TLS handshakes got a fifth of a saturated loop, and a third of the players reconnect at once. They
   now get half.
3. A gateway kept reading from its own replica when only that replica had lost the leader. It now moves
   the feed.
4. The benchmark took a `STALE` update for a failed write, and kept the gap open until that bot's next
   update. That is the likely source of the half-minute gaps, which have not recurred in 15 runs.
   `../bugs/test-changes.md` reviews this change.
5. The second step of a handshake queued behind the first steps of the whole rush. Running it at once
   took the longest gap after a kill from 1.04 to 0.75 s on the same five seeds, and after a cut-off
   node from 3.6 to 2.3 s. Other commits and another machine lie between those runs.

After these, nine of 40 partitions of a whole node still exceeded 2 s, by up to 0.45 s.

## Timelines

A temporary patch made each bot print when it lost its connection, dialed, was welcomed and was answered.
The slowest bot of one partition, in ms after the cut:

| disconnected | dialed | gave up on that handshake | welcomed | answered |
|---|---|---|---|---|
| 925 | 938 | 1,792 | 2,055 | 2,110 |

Elections played no part. The gap was about 0.8 s plus 0.65 ms for each player of the cut-off node: 1.4 s
with 813 players, 1.9 s with 1,326 and 2.1 s with 1,995. Faults come every 18 s and players take longer to
return, so a victim often holds two thirds of them. Only a quarter had a request. The rest were idle,
warping or coasting, and were ahead of the pilots in the same queues.

| change | longest write gap of a partition, s | of a kill, s | seeds |
|---|---|---|---|
| none | 2.16, 2.12 | 0.72, 0.85 | 2, 5 |
| 6. An SDK client without a request waits 0.2 to 0.6 s before it reconnects | 1.68, 1.75 | 0.25, 0.26 | 2, 5, same build and machine |
| 7. A cut-off gateway disconnects waiting players at once, and the others over 1.3 s | 1.05, 0.83, 1.52, 1.06 | 0.13, 0.12, 0.08, 0.12 | 1, 3, 4, 5 |

Change 6 costs the views 0.05 to 0.2 s after a kill. After it, pilots were welcomed by 1.3 s and then waited
up to 0.6 s for an answer from loops that the idle players had saturated, hence change 7. The last row also
includes cheaper TLS, views and replication, so change 7 has no gain of its own. Returning players sooner
would also have shortened these gaps, but only for this schedule of faults.

## A returning node

The report's `after_return` covers the time from a restart or a healing to the next fault. It first showed
no lost connection, but p99 of up to 35 ms for `update_ack`, 377 ms for deliveries and 655 ms for landings.
The timelines had up to 1,360 moves in 18 s: players followed each interim leader, and then the preferred
one. They now follow only the preferred leader. The figures in docs/performance.md come after this change
and the same speed-ups, so its share is unknown.

Those intervals were 10 s long, and leaderships return only after 10 s, so they hid most of a return.
`returns.toml` leaves 35 s, and the report counts only waits that began after the return. Phases of 2 s then
showed two disturbances. Each change affects a different wait, so one pair of runs, side by side at scale
0.05, measures both.

| p99, ms | before | after | change |
|---|---|---|---|
| `update_ack` in the 2 s of a restart, and of a resumption; 12 otherwise | 23, 45 | 13, 15 | Every group sent its backlog at once, about 5 MB per leader. Each tick now allows a 64th of it, unless a quorum needs that follower. |
| `chat` over the 35 s | 72, 72 | 63, 61 | Two nodes had 1,500 readers of one channel each, all with one deadline. Readers beyond the first 256 now get an early one. |

On a machine that was about 25% slower, the figures before were 23 to 59 ms, and 92 to 104 ms. We had
suspected snapshots, transfers and redirects: they raise `update_ack` p99 by 3 to 15 ms. Single landings of
450 ms also occur before any fault. Each run also had one 2 s phase with `update_ack` at about 40 ms, 10 s after
the resumption, when leaderships begin to return. Its cause is unknown.

## Replica moves

One drain had left a view incomplete for 5.5 s. A replica that its group had removed got no more entries,
but still served feeds until the next topology deleted it. Its read barriers failed meanwhile, which held
up every landing of those gateways, and successive moves overlapped. A follower now stops serving when it
is demoted, one step before its removal, so its feeds move while it is current.

In `operations --scale 0.03`, seed 1, the longest view gap while the cluster doubled went from 2.8 to 0.7 s,
and in the drains from 0.9 to 0.8 s. The 5.5 s did not recur in either run, so this cause is likely, not
proven. `LoadedCluster.ViewsLeaveDepartingReplicasBeforeTheyLag` fails without the change.

## Near capacity

We expected the dead node's partners to stay overloaded by its leaders and players. They do not: players
reconnect at random and stay there. With 36,000 players on 16 nodes, the partners' loops were 0.71 to 0.75
busy while the node was down, and the others 0.59 to 0.67. `update_ack` p99 went from 30 to 31 ms. The write
gap was 1.0 s with 2,300 handshakes, so TLS resumption was not built.

The view gap, 3.9 s, was the time that the busiest partner took to reload scenes, at about 2,700 queries a
second. So it depends on the number of feeds that one survivor takes over.

| change | before | after |
|---|---|---|
| Gateways choose among equal replicas round-robin: feeds per node, of nine | 2 to 5 | 3 |
| In a cell of four, a gateway's two feeds have 12 shards each, not 18 and 6, so one node can replace either: most new feeds on a survivor, of 16 | 6 in that run | at most 4, in the planner's test |

With the second change and faster queries, the view gap was again 3.9 s, now with 48,000 players. The write
gap was 1.9 s, which leaves little margin.

## Resuming feeds

At full size on a slow host, saturated before the fault, the view gap was 12 s. Each node's metrics, sampled twice a
second, showed all players back after 1.5 s, so handshakes were again not the cause and TLS resumption was again not
built. Two survivors took over four feeds of 2,700 scenes. A scene cost about 230 µs with its reads and fetches, or 0.6 s
per feed, and got 12% of the loop.

| option | outcome |
|---|---|
| Give the reload half of the loop | Not built. Applying writes and serving players took over 55% of it, so acknowledgements would have queued without bound. |
| Keep every scene open on a second replica | Not built. It doubles the steady cost of scenes. |
| Log every write on every replica, and match them again | Not built. About four times the entries of the next option. |
| **Log the tubes that each replica matches anyway** | Chosen. A scene gains members only by writes, and the gateway already has the others. The log takes about 6 MB per node. |

The same log names the vessels that were written, so the gateway fetches no other head; it had invalidated about 25,000
per feed. A crowd now fetches an invalidated member before it bounds it. An unknown bound would have made every pilot of
that feed a candidate of every viewer. That was found by reading, and has no figure of its own.

Old and new side by side, with 30,000 players on eight nodes each. One run; the victims served three and four feeds.

| | old | new | change |
|---|---|---|---|
| view gap, s | 3.1 | 1.7 | resumption |
| `landing` p99 in the 5 s after the kill, ms | 2,556 | 1,180 | resumption |
| write gap, s | 0.84 | 0.96 | |
| `update_ack` p99 in the 13 s after the restart, ms | 38 | 24 | threads on one CPU, below |
| the same while players return | 18 | 17 | paced redirects, below |
| most feeds on one node, two minutes later | not replanned | 4, from 5 | feeds return |

Moves are now cheap enough that feeds return to a restarted node: `update_ack` p99 was 17.9 ms before and during
those moves. The steps of a resumption were doubled afterwards, because landings on a saturated cluster still waited
2.5 s for it. That change has no figure of its own.

## A restart that slowed other nodes

The longest write gap of the full-size run, 6 s, came after the restart. We suspected the catch-up, but the nodes that
stalled shared no shard with the restarted one. Each lost up to half of its CPU for seconds, while the new process used
a core or more, mostly outside its loop. A starting node now keeps all its threads on its loop's CPU.

With that, a restart of all three nodes on four cores had gaps of 7.6 and 7.8 s, against 5.4 s on six cores before.
The threads are therefore released when the node finds no leader in its first second, or has over 100 players.
Three pairs of runs on a saturated machine then had write gaps of 5.8, 7.0 and 8.4 s, against 5.6, 9.2 and 8.1 s without any
of these changes.

Returning players then came at 300 a second, which saturated the node. Gateways now pace them to 80 a second per leader.
On eight nodes that gained nothing measurable.

## A suspected regression

After feed resumption, `faults --scale 0.05` with seeds 41 and 42 had write gaps of up to 3.2 s, and 7.5 and 8.0 s after the
restart of all nodes. The bots' own lag was three times the usual. So the same seeds ran again on another host, beside the
build from before these changes. Both builds had at most 1.8 s, and 5.6 to 5.8 s after that restart. The host was the
likely cause, which means that the 2 s have little margin.

## What remains

- Failover itself waits for 0.6 s of silence. On a saturated machine even a killed process took 1.3 s to close its sockets.
- A node without scenes matches no writes, so it cannot resume a feed.
- Under overload, mailboxes resend after a fixed 400 ms, up to 470 times a second in the whole cluster.

## Partitions have become slower

At 58e99da, three runs of `faults --scale 0.05` had write gaps of at most 1.5 s. At d8770d3, ten runs on four cores each, beside the simulator,
had up to 3.6 s. Three runs on six cores had 1.7 s, so we blamed the cores. Then five runs at d1364bc, also on six, had 2.3, 4.3 and 5.2 s
after partitions. None had a violation. The long gaps of the ten runs mostly came with about twice the lost connections of one node. The cause is not
traced, and we do not know whether three runs had merely missed this tail before.
