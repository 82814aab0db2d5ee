# Slow uploads made a fast one time out

**Found by** a review of [the node's budgets](buffers-without-byte-bounds.md).

**Symptom.** While 14 clients uploaded 4 MB each at 64 KiB/s, another launch of 4 MB on that node timed out.

**Cause.** A frame reserves its whole size before it is read, because counting bytes as they arrive can deadlock. Eleven slow ones held the input budget for a minute.

**Fix.** A frame that waits for that budget is read meanwhile, as long as it averages 256 KiB/s after its first 0.5 s. What has arrived counts against a second budget, which must
also have room for the rest of the frame and for all unanswered requests. Otherwise the upload pauses, and still has its position in the first queue, so nothing can deadlock.

**Rejected.** Disconnecting slow clients breaks the documented minimum rate. A temporary file moves the same limit to the disk of the log.

**Cost.** Up to a third more than the input budget, 16 MiB. By calculation, about 280 waiting uploads at 64 KiB/s leave no room for one of 4 MB, and fewer do if they slow down late.
Uploads are then served in order, as slow ones always are. That is a capacity limit, which [Limits](../../docs/limits.md#node-memory) states: memory stays bounded, and the budget refuses nothing.

**Test.** `tests/python/test_slow_uploads.py`.
