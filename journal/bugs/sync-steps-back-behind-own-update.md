# A sync's landing stepped back behind the pilot's own update

Introduced with the [early delivery of a pilot's own update](../decisions/gateway-cost.md#the-fewest-frames), and never released.

A pilot sent `Sync` and then an update. The update's version came with its acknowledgement, and 8 ms later the sync's landing held the version
before it. That violates `complete-view`.

We had reasoned that every landing passes a barrier that follows the acknowledgement, because no version is delivered early during a landing.
But a sync's landing is prepared while the old view still streams, so its barrier may precede the update. Both views used to read one timeline,
which kept them in order. The early version is in no timeline.

No version is now delivered early while a landing is prepared. `PreparedLandingDoesNotStepBackBehindAnOwnUpdate` tests it.

One seed of the simulator found it, after an unrelated change had shifted its random streams. The feature had passed the usual seeds, 77 further
ones, and two checked runs of the benchmark.
