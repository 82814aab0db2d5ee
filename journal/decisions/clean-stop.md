# Stopping a node without interrupting anybody

## Problem

A clean stop transferred leaderships and exited. Every connection of the node broke, and its clients reconnected all at
once, often to another node of the same machine that was about to exit too.

## What a stopping node does

| step | choice | rejected |
|---|---|---|
| Tell the others | A flag in the route announcement, cleared by the next link. | A drain in the topology: it needs the metadata quorum, moves replicas, and has to be undone. |
| Feeds | The replica stops serving, as one that is moved away does, and gateways resume from another. | Opening the new feed before closing the old one. It would remove the reload gap, but needs two feeds per shard in `FeedSet`. |
| Players | A redirect hint, which the SDKs follow while the old connection still works. | A disconnect, which adds the SDK's idle delay of up to 600 ms. It remains for clients that ignore hints. |

Players go last. Their targets are then the shards' new leaders, and their scenes open on feeds that stay.

In `tests/cluster/clean_stop_test.cc`, with 12 nodes on four machines and 24 pilots in virtual time, the longest gap of any
pilot's writes or view was 80 ms, and 120 ms for clients that follow no redirects.

Eight real nodes ran `realistic` with 600 players while two of four machines were restarted in turn. The write gaps were 48 and 50 ms,
the view gaps 112 and 200 ms, and no connection was lost. An earlier run with 1,200 players, at a load average of 45 on 8 cores, had
gaps of up to 12.6 s and lost 175 connections; its median `update_ack` was 557 ms. Neither had a violation.

**A wrong guess.** We assumed that every node hears every announcement. Gateway-only nodes have no links to each other, so
in a stop of the whole cluster they kept redirecting players to one another until the timeout. A stopping node now avoids its
own machine, and gives up once all data nodes are stopping. The test is `StopOfAllNodesWaitsForNoHandover`.

## The pace

At half size on 16 nodes, a clean restart interrupted views for up to 1.5 s. Players were redirected at 500 a second per node, from 300 ms
after the feeds had been released, so their landings could meet the reopening of every feed. They now go at 200 a second, from 1 s on.
This is by reasoning: that gap was not traced. Four nodes on four CPUs of a busy 8-core machine, two restarts in one run each:

| | players | write gaps, ms | view gaps, ms | lost connections |
|---|---|---|---|---|
| 500 a second | 7,200 | 885; 106 | 1,380; 225 | 593; 0 |
| 200 a second | 6,000 | 50; 97 | 138; 307 | 0; 0 |

The loads differ, so this does not show the gain. The cause of the 593 is unknown.

## Readiness

`/readyz` required a leader and a feed for every shard, so one lost shard made a load balancer drop all nodes. It now asks only
for some leader, and excuses a local replica whose group has none. During its first 3 s a node still waits for every shard: it
cannot yet tell a lost shard from a link that is not up, and a rolling restart must not go on before its replicas vote.
