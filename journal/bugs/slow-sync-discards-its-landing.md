# A backlog of syncs never drained

**Found by** saturated runs of `combined`, which did not recover: over 300,000 syncs were refused with `UNAVAILABLE`, although the
load had fallen to a third.

**Cause.** Two paths discarded a landing, with its scene and its position in the queue.

1. A landing that took over 1 s resolved its target again, and then started again at the back. So every sync cost twice as much
   as soon as the cluster was slow.
2. After `request_timeout_ms` the sync was refused, and its retry started again. Once two passes through the queue took 10 s, no
   sync could succeed. Gateways had up to 4,900 queued landings and 400 timeouts a second, and the data nodes ran queries for scenes that were about to close.

**Fix.** A landing is kept if its time and focus are asked for again, and for 10 s after a timeout. It passes a new barrier, so it still
reflects every write before the new request.

**A mistake in the first fix.** The timeouts had also bounded the data nodes' queues. Without them 6,000 queries waited on one node, in
order, and the renewals of other players' scenes behind them: the longest view gap rose from 31 to 60 s. The queries of syncs, whose players still have a
view, now get one turn in four while others wait. That only moved the backlog to the confirmations, up to 1,900 per feed. So syncs also have their own queue
at the gateway, whose permits last 30 s instead of 1.5.

**Cost.** The scene of a sync that timed out stays open 10 s longer. 192 syncs that are stuck hold up a gateway's other syncs for up to 30 s.

**Tests.** `SlowLandingTest`, `DataNodeOverloadTest.LoginOvertakesABacklogOfSyncs` and `BacklogOfSyncsWaitsAtTheGatewayWithoutScenes`.
[stalls.md](stalls.md) has the runs.
