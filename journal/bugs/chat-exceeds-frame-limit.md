# Chat could exceed the frame limit

**Found by** an independent reading of the gateway, as a lead: a landing near 15 MiB plus chat backlogs.

**Symptom.** With a raised `max_joined_channels`, a reader that had been slow got one frame of over 16 MiB, and lost its connection.

**Cause.** Each channel added up to 64 KiB to a frame, whatever the frame held already.

**Fix.** No further channel is added to a frame of 8 MiB. The others go first in the next frame.

**Cost.** Chat waits one frame behind a landing of that size.

**Test.** `ChatDeliveryTest.BacklogsOfManyChannelsStayWithinTheFrameLimit`. It fills the frame with chat alone; the landing was not reproduced.
