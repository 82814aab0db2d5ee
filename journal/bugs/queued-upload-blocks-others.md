# One player's queued upload stopped the writes of others

**Found by** an independent test of the operator's tools.

**Symptom.** A definition of 2.2 MB behind 400 docks and undocks of its vessel delayed unrelated updates by 5 s.

**Cause.** A gateway sent nothing to a shard while 2 MiB were unanswered. That window is meant for the log, but it also counted requests that the shard had applied and queued.

**Fix.** When the window fills, the gateway sends a command without effect. Its reply shows that all earlier calls are applied, and they leave the window.

**Cost.** One small log entry per full window. A shard can now hold more queued bytes from one gateway. The player's limit and the gateway's budget for uploads still bound them.

**Test.** `CallWindowTest.QueuedLargeRequestDoesNotBlockOtherPlayers`.
