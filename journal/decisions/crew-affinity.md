# Serving a crew from one gateway

## Problem

A player is served by their shard's leader, so the viewers of one update are on 6.3 gateways on average
([../measurements/feed-cost.md](../measurements/feed-cost.md)). Each of those opens its own scene, and receives and holds its own copy of every
version. Three entries of this journal named that as the largest saving left.

## Experiment

Before designing how a gateway would recognize a crew, we measured the best case: the bots of each crew dial
one node and decline redirects. Their commands then travel to the shard's leader, batched to leave 2 ms before
each round. Committed and reverted as "Serve each crew from one gateway".

`steady --scale 0.9` on 16 nodes for 25 s, unchecked, in this order on one slow host. The bots' work is the same in
all three runs, so their cores show the host's speed.

| | server cores | bots' cores | GiB | `update_ack` p50 / p99, ms | `update_delivery` p99, ms |
|---|---|---|---|---|---|
| by crew | 13.7 | 7.2 | 10.5 | 12.8 / 65 | 139 |
| by shard | 14.2 | 7.9 | 12.1 | 12.8 / 96 | 172 |
| by crew | 14.3 | 7.7 | 10.5 | 14.1 / 90 | 168 |

In 3 s profiles of the first two runs, scene queries and matching fell from 0.98 to 0.68 cores, and TCP sends and
receives rose from 0.79 to 1.26: every link now carries commands and replies in every round.

## Choice

It saves 13% of the memory and no CPU that these runs resolve, so players stay with their shard's leader. All
three runs were near saturation, which compresses differences in CPU, but the waits did not improve clearly either.
Gaining both would need a crew's accounts and vessels in one shard, and so a way to move them between shards.
