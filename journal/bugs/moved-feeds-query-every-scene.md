# A moved feed queried every scene again when that cost most

**Found by** the counter `scene_queried_again`, while we traced [the stalls](stalls.md). It rose by up to 7,147 on one node after a
fault. A saturated node runs 100 to 1,500 queries a second, and those views are incomplete meanwhile.

| cause | fix | test in `FeedResumptionTest` |
|---|---|---|
| A node without scenes kept no match log. That is the state of a restarted or added node, which is where feeds go at the next step of a rolling restart or a repair. | It matches and logs all writes but imports. | `NodeWithoutScenesResumesAFeed` |
| A resumption was one of six kinds of work of one feed in the `landing` class. After a kill in `combined`, two had not ended after 7 s, when the match log expired. | After 500 ms it continues as urgent work, in slices of 4 ms. | `EndsAlthoughTheLandingClassIsStarved` |

**Cost.** A node without scenes now spends the CPU of matching, and up to 24 MiB on the log. Overdue resumptions delay
acknowledgements: ten of them took one node 0.2 s together.

A replica that opened after the settled time still cannot resume a feed.
