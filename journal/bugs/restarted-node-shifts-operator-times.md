# A restarted node moved accounts too far ahead

**Found by** an independent test of the operator's tools.

**Symptom.** A request that reached a node just after its start created or advanced accounts, or set a ceiling, too late: by the node's downtime, or on a gateway-only node by the age of the universe. Nobody can undo that.

**Cause.** A `time` in a request counts from the node's cluster clock, which lags until the first frame from a peer. Players' requests follow a login, which takes such a frame.

**Fix.** The shard that decides a request raises that time to its log time. The others already take theirs from it. The gateway's check of the floor uses the time of shard 0.

**Cost.** The time counts from the decision, which is some milliseconds after the receipt, or more during a failover.

**Test.** `OperatorRetryTest.RestartedNodeDoesNotShiftTheTimesOfARequest`.
