# A channel kept its rate limit after its readers were gone

**Found by** an independent reading of the [reader counts](../decisions/large-clusters.md), and then three real nodes at 724766dd.

**Symptom.** With `chat.broadcast_reader_count = 10` and `chat.max_broadcasts_per_second = 1`, 30 players joined a channel. All nodes were killed with SIGKILL and restarted.
Then 20 players sent one message each without joining. The channel had no reader, yet 15 got `RATE_LIMITED`, in two runs of two. After one player had joined, all 20 passed.
No message was lost. With the defaults, the channel must once have had over 6,000 readers.

**Cause.** The limit is in the log, and the counts are soft state. The leader compares them only when a gateway reports a count. A gateway that fails or detaches
reports nothing, and a new leader hears nothing of a channel without readers. By the code, the limit also stays while the remaining gateways' counts move by less than an eighth.

**Fix.** The leader also compares them at each message of a limited channel, so the first one lifts the limit. A burst that is committed before the lift is still limited.
In the same run, with one message a second earlier, all 20 passed. `RateLimitEndsAlthoughNoGatewayReportsTheLossOfItsReaders` fails without the fix.
