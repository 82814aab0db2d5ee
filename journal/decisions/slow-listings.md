# Slow listings, and a lone read

The method is that of [nearest-first-scenes](nearest-first-scenes.md): CPU of all nodes per complete listing, less their idle rate, in single runs.

## A listing in the past

200 players list a body whose 100,000 vessels are launched after their time. The membership index is in id order, so each listing stepped
over all of them in the store.

| option | verdict |
|---|---|
| A second index by start time | An open interval belongs to every later bucket, and pages are in id order. It also needs a migration. Not built. |
| The earliest start of each run of 256 keys | No gain once 1% of the vessels are in the past. Not built. |
| Keep the scanned ids and starts in memory until the shard's next checkpoint (chosen) | Heads list all memberships since that checkpoint, so the copy needs no other invalidation. |

| server | CPU per listing | p50 |
|---|---|---|
| 3f07c25 | 30.3 ms | 1,271 ms |
| with the copy | 1.7 ms | 5 ms |

The first listing after each checkpoint still scans the store.

## A listing beside docked visitors

100 players list an empty body while 10,000 vessels are docked at another. That takes 41 empty pages.

| server | CPU per listing | p50 |
|---|---|---|
| 3f07c25 | 44 ms | 5.0 s |
| with early sends (below) | 59 ms | 1.9 s |

A visitor's shard does not know its host's body, so every visitor is a candidate for every body. Each page is charged 1 ms, about its cost.

| option | verdict |
|---|---|
| The node drops visitors whose host it also holds | It works only where one scene loop has both shards, and still reads each visitor. |
| The gateway first reads pairs of visitor and host, and then excludes the visitors elsewhere | By estimate half the CPU, for a second path through the listing's consistency rules. |
| A host that changes its body tells its visitors' shards, which index them by body | The only one whose cost follows the result. It changes the rules, must cover predicted escapes, and needs a migration. |
| After a page that was mostly visitors elsewhere, the gateway asks for the hosts at other bodies, and the nodes skip their visitors (chosen) | Each shard keeps its hosts and visitors in memory. It is only a hint, so the consistency rules stay as they are. |

A visitor is skipped only if its dock was decided before the host was read. The same listing now takes one page, with a p50 of 46 ms and at most 70 ms, beside 11 ms without docked
vessels (one run, on a 32-core machine with a load of 45). The cost of 100 such listings was below the noise of the bystanders' CPU time. It still grows with the number of hosts.

## A lone read

The messages of a read barrier waited for a round, so a read that followed another took 8 ms. They need no sync, so a quiet node now sends
them at once, up to 5,000 times a second. An empty listing went from 11 to 14 ms to 2 to 3 ms at the median.

**A wrong guess.** At first only steady updates made a node busy. Under commands alone it then sent 662 batches a second instead of at most 512, which
`RoundsBoundSyncsAndSendsUnderLoad` caught. A node is now busy too once a leader has sent entries in 40 of the last 64 slots; idle entries take 26.
On a busy node a read still waits for the round.

The first version also requested no round after an early send. One seed of `ViewsLeaveDepartingReplicasBeforeTheyLag` then had a gap of
250 ms, which is its limit. With the round it passes, but the cause was not found. Neither was the reason why, in the simulator, reads on the
last node take 11 ms during the cluster's first second.
