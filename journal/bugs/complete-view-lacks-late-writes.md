# Complete views lacked vessels on a saturated cluster

**Found by** checked runs of `combined` at full size: 7 violations in one, and 55 with 16 nodes on 12 cores. An independent test of views
then showed a complete view without a vessel for 3.3 s, by starving one data node.

## Causes

A view was complete unless some stage said that it was late, and only two could: a replica's log time, and the queues that await credit.

| stage | what it did not report | test |
|---|---|---|
| Matcher | It takes one of 32 batches per turn in the `feed` class, and never catches up. A deferred update can move a vessel into any later scene. | `ViewLagTest.StarvedDataNodesKeepMatchingWithinTheLag`, `ViewIsIncompleteWhileMatchingExceedsTheCpuOfDataNodes` |
| Credit | A vessel that was queued for a crowd stayed there when it met a small scene, and only scenes as large as the crowd were named. | `FeedCreditTest.SmallSceneLagsWithTheContactOfAVesselThatWaitsInACrowd` |
| Credit | Watches were never named. | `FeedCreditTest.WatchLagsWithItsVesselInACrowd` |
| Credit, corrections | Their waits were counted in reports, which a starved node sends less often. | by reading |
| Resumed feed | The settled time could pass a write whose contact a late matcher had only just queued. A move then lost that contact for the life of the scene. | by reading |
| Table | When a feed had caught up, the view was complete at once, but applied the missed updates only with its next correction or tick. | `ViewLagTest.ViewIsCompleteAgainOnlyWithTheWritesOfTheOutage` |
| Gateway | A timer checked the feeds' lag, so frames after a pause could precede the check. | `ViewLagTest.FirstFrameAfterAPauseOfTheGatewayIsNotComplete` |
| Connection | See [its own entry](congested-connection-keeps-complete-view.md). | |

Each test named here fails without the fix. Contacts that await a read, and the replay of a resumed feed, were no cause: a scene is not
loaded until they are done.

## Fix

Each stage now passes on a log time before which it has finished, and silence lets that time age.

1. The matcher knows the oldest deferred write of each shard, and the member table the oldest correction. Each queued write carries the
   lower of the two from when it was queued. Every report states the minimum as a settled time, for all subscriptions that it does not name.
2. A table's tick is **settled** if its subscriptions are loaded and not named, and that time is at most 2 s old on every shard.
3. A frame is complete only until the far lag after a settled tick. Together that is 3 s, or a degraded view's lag plus 2 s.
   After an unsettled tick, another is due as soon as it would be settled.

Reporting alone would have made every view of a busy node incomplete. So a batch that has not been matched for 1 s now runs as urgent work,
in slices of 4 ms.

## The planted bug

A gateway that ignores lagging feeds had survived 230 seeds. Every fault that delayed a feed for 5 s also stopped the player's time, or
moved the feed. `subspace-simulate --starve` delays one scheduling class while replication stays prompt, as saturation does.
With it, the checker catches `ignore_lagging_feeds` at seed 34. Seeds 1 to 400 pass without that bug.

## A mistake in the first fix

If the last active vessel left its batch early, the matcher stopped with a deferral on record. The settled time then stood still, and all
views stayed incomplete until the next write. `--starve` found it in one of 300 seeds, and an independent test of views found it too. An idle
matcher now forgets its deferrals (`ViewLagTest.ViewStaysCompleteAfterTheLastActiveVesselIsRemoved`).

## Measurements

All ran on one 32-core machine whose host withheld up to 7 cores, one run each. The saturated command is
`combined --nodes 16 --server-cpus 0-11 --bot-cpus 14-31 --node-config client.overload_utilization=1`.

Without the 1 s limit, a cycle of the matcher took up to 41, 18, 19 and 17 s on its four data nodes, instead of 0.64. So the matcher alone explains the violations.

| run | build | violations | views scanned between landings | incomplete view time |
|---|---|---|---|---|
| saturated, seeds 1, 2 and 3 | first fix | 0, 0, 0 | 3,136; 5,405; 51 | 73%, 69%, 99.8% |
| saturated, seed 2 | 303b1f4 | 0 | 333 | 94% |
| the same | fix | 0 | 399 | 94% |
| the same at scale 0.4, 8 nodes on 5 cores, side by side | 303b1f4; fix | 0; 0 | 6,904; 6,996 | 61%; 59% |
| the same at scale 0.3, on 4 cores | 303b1f4; fix | 0; 0 | 12,700; 11,382 | 39%; 45% |
| `steady --scale 0.3 --nodes 8`, side by side | 303b1f4; fix | 0; 0 | | 0.0057%; 0.0057% |

**The saturated runs are weak evidence.** This machine was slower than the one that showed the bug, most views were never complete, and
303b1f4 had no violation on it either. The evidence is the measured cycle, the unit tests, and the starved data node, whose longest lag fell from 3.3 s to 1.0 s.
No saturated run of either build recovered before its end: views waited up to 242 s, and writes up to 47 s.

## Cost

`steady` took 5.12 cores instead of 5.09. A landing now waits while a feed's settled time is over 2 s old.
In three side-by-side runs of `crowd_overload`, 2.7, 7.0 and 4.9% of the view time was incomplete, against 5.0, 5.0 and 4.3% with 303b1f4.
An earlier run had 15% while the host withheld over 5 cores, and a separate one of 303b1f4 had 0.2% while it withheld 0 to 4.
