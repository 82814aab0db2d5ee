# Showing two-vessel writes whole

## Problem

A dock, undock, trade or separation makes two versions, usually on two shards. They reach a gateway
on different feeds, milliseconds apart, or seconds apart during a failover. No view may show one
without the other: goods would be counted twice, or a visitor would be in two places.

## First plan: store both versions on both shards

Whichever feed came first would deliver the pair as one unit. It was dropped on paper, before any
code, because it protects only the two versions themselves:

- **A later version enters a scene.** Host H trades with visitor V and is then updated. A scene that
  opens now gets H's update, which has the new cargo and is not part of any pair. V's shard has not
  resolved yet, so V has the old cargo.
- **A chain.** A trades with B, then B with C. The second pair can arrive first, from C's shard. It
  shows B with the goods of the first trade, while A still has them.

Repairing that means attaching all earlier partners to every version, transitively, which is
unbounded at a busy station.

## Choice: a horizon

Both versions and all their successors carry the cluster time of the decision. Each shard reports a
resolved time, and a view shows only versions whose pair time is below the lowest of them. That is
one consistent cut through all two-vessel writes, for one integer per version. A vessel that never
took part in one is never delayed.

The price: a pair is shown only after the slowest shard's next entry, and one unreachable shard holds
back all pairs. Views are incomplete then anyway. Feeds report progress every 250 ms, and with every
entry while a gateway says that it waits.

## The horizon was not enough

It orders the feeds, but the gateway has lags of its own. A seeded test that checks every frame for
half a write, and scripted cases, found these:

| cause | result | fix |
|---|---|---|
| Tracked vessels were sampled twice a second, consistently among themselves but apart from the view. | 24 of 24 seeds failed. | One gate for both: a version that may reveal a pair waits until all of them are known at one time and horizon. |
| A visitor has no position until its host shows the dock, so it left the view for one fetch. | The focus vanished from its own view. | Such a departure waits at the same gate. |
| That fix let a vessel enter while the departure waited. | 13 vessels with a cap of 12, in 1 of 160 seeds. | Arrivals wait too. |
| It also held a departure back when a warp suspended the view. | A vessel in a suspended view, in 1 of 160 seeds. | Emptying a view bypasses the gate. |

Far vessels and replay fetches lag as well; the gate covered them from the start.
