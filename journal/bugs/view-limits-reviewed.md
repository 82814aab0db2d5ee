# Limits of views and reads that the documents admitted

A review of the documents asked whether each breaks a promise.

| limit | verdict |
|---|---|
| A listing may show half of a two-vessel write. | [Fixed](listing-shows-half-a-write.md). |
| A view stays complete for up to 1 s after a shard is lost. | **The excess is fixed; the second cannot be.** Only a timer of 100 ms checked the lag, so frames were complete for longer than the stated second. Each frame now checks it (`ViewLagTest.NoFrameIsCompleteOverASecondAfterAShardHasStopped`, which fails without that). A silent shard cannot be told from a late message, except by a round trip to every shard for each frame. The writes that such a view lacks are under 3 s old. |
| Beyond 4.6e15 m, `VesselRecord.motion` was unspecified. | **Fixed.** It stated a clamped position. The field is now absent there, and the version still gives the orbit (`VesselReadsTest.LookUpOmitsAMotionThatExceedsItsEncoding`, which fails without that). The checker now checks every motion that is stated. |
| The pages of `ListVersions` are no snapshot. | Breaks no promise. Each page is a true read, and only the documented cleanup removes versions between two. |
| A replaced connection may state an earlier time than its successor. | No fix is possible: a frame that was sent before the new login may arrive at any time after it. Each connection's times rise, a login states none below those received before it began, and a read is right for the time that it states. The old connection's updates are refused. |
| [Four wrong landings and two read-backs](bugs-found-by-simulation.md#unexplained) of an older view implementation. | Not reproduced. They were among seeds 301 to 6000, but neither the seeds nor the commit were recorded, that campaign was not repeated, and its code has been replaced. Within 80 minutes of the note, two bugs with their symptoms were fixed: a new scene omitted a visitor that had just docked (f4bdeab), and a stale head left a focus behind (b0d8834). That is a likely explanation, not a proof. The read-backs fit a mistake of the checker that commit 2961c4a corrected: it took a detail version at the end of a page for a keyframe. The checks that reported the landings still run in every seed. |
