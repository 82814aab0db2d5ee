# Feeds with credit

## Problem

A data node copied every write into the link that Raft uses, and the gateway applied it in the socket handler. With a crowd,
acknowledgements queued behind view traffic for a second, all log times arrived late, and so all views were incomplete.

## Design

- **Credit per kind of traffic.** With one window, whichever producer ran first after a credit would take all of it.
- **An adaptive window.** Whatever waits at the gateway can no longer be coalesced or overtaken, but a feed of all shards
  carries about 100 kB of whole versions per round (computed).
- **Smallest scene first.** Round robin over scenes was rejected on paper: a crowd in 300 subspaces has 300 scenes, and each
  of its pilots a watch, so an equal share for each is less than one bystander's scene needs.
- **Skipped updates become a gap.** Extending the previous version over them would spare trailing viewers a fetch, but a
  landing at such a time would then miss an acknowledged write.
- **Confirmations per subscription.** One answer per barrier made every landing wait for the largest scene.

**Wrong guess: that contacts need no credit.** In the unit test of fair loading, 400 updates met 40 scenes that were still
loading, and queued a megabyte ahead of a bystander's scene. A contact is now a mark on the membership until there is credit.

## Measurements

`crowd_overload --duration 50`, three nodes on one CPU of a 32-core machine, the overloaded phase, three runs each, unchecked.
All three builds have the former views, which cannot degrade. The first two ran at the same time, on different CPUs. The last
two also contain storage changes.

| build | bystanders' `update_ack` p99, ms | their `update_delivery` p99, s | their incomplete view time | deliveries, 1,000/s |
|---|---|---|---|---|
| 0.1.0 | 1,901; 1,671; 1,081 | 5.5; 9.2; 1.3 | 43%; 62%; 11% | 358; 322; 384 |
| scheduling classes | 1,802; 1,999; 2,490 | 8.4; 13.1; 13.6 | 58%; 56%; 59% | 343; 309; 305 |
| and credit | 336; 344; 303 | 5.2; 5.5; 2.6 | 51%; 33%; 14% | 186; 198; 248 |

Credit protects acknowledgements, at the price of a third of the deliveries. It does not by itself protect bystanders' views.

## What the data node costs

Shares of the server's samples with the new views, in single runs of an `-O1` build on a busy 8-core machine:

| load | matching | loads and confirmations | intake at the gateway |
|---|---|---|---|
| `crowd_many_subspaces` | 2.5% | 3.1% | 10.6%, mostly notifying tables |
| a storm of 1,000 players | 0.7% | 0.3% | 3.7% |
| `steady --scale 0.05` on 6 nodes | 0.7% | 0.6% | 4.4% |

So two planned changes were not built: one member table per node instead of per feed, and a queue for the matches of launches
and jumps. Trades no longer cost a match each, because 20,000 a second would overflow the match log in 5 s.

## Differences

Live updates and fetched runs reuse the clients' difference records. In that `steady` run, feeds went from 308 to 83 bytes per
version, contacts included. Encoding took 0.2% of the samples, and building versions from differences 0.2%; the intake as a whole went from 4.4% to 3.7%.
The machine's load differed between the two runs, so this shows no change in CPU. A shard overwrites a head in place, so it
copies the previous payload for the encoder.
