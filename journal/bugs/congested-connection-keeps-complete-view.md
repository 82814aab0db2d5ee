# A congested connection kept an old view complete

**Found by** an independent test of the clients.

**Symptom.** A pilot on a 250 kB/s link fetched a 4 MiB definition. The replies to their updates stated times of over 10 s after a launch
beside them, while their view stayed `COMPLETE` without it. Across a warp it was an hour old. No fault was needed.

**Cause.** A frame without a `ViewUpdate` leaves the status as it was, and every frame states the current time. Four kinds of frame left
the view out: those of a congested connection, a definition's own, one that flushes 256 KiB of replies, and those of a landing that waits
for output memory.

**Fix.** Every frame after the `Welcome` now passes through the viewer. One that carries no view output calls `append_status()`, which adds
a `ViewUpdate` with only the status once the view that the client holds has expired, a landing or a fast warp has begun, or the feeds lag.
The first frame with view output makes it complete again.

Sending the view's changes during congestion was no option, since coalescing them is what bounds the queue. Holding the stated time back
was none either: a reply may carry a stamp, which must not be after its frame's time.

**Cost.** A few bytes, once per congestion. A client whose download congests its link for over a second now sees `INCOMPLETE` meanwhile.

**Tests.** `CongestedViewTest`. Two of its three cases fail without the fix.
