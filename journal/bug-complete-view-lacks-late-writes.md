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
| Connection | See [its own entry](bug-congested-connection-keeps-complete-view.md). | |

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
