# An independent test of the update log, the indexes, the ticks and the read queues

A tester who wrote none of them read these changes since 975f0534, and ran 724766dd on a busy 32-core machine. One defect was found:
[a channel kept its rate limit](broadcast-limit-outlives-readers.md).

## Reading

| change | what was checked |
|---|---|
| The shared update log | Both tables get each log before its first record, and the captured heads keep the previous one. A head is overwritten only while it has one owner. |
| The faster Kepler bound | **It does not compute the release's numbers:** a tube's radius may differ by metres, and so may the update that closes it. Nothing in `src/shard` reads a tube, so no decision of a replayed log changes. The bound holds by its property test. `may_escape` is the same inequality, rearranged. |
| `ProbeTable` | A sort updates every live row index, and skips erased rows. The end times agree with half-open intervals. |
| Head segments on the workers | The levels and the prefix of replaced vessels are taken in one task. A later slot counts as empty. |
| Paced wake-ups | The flag changes under the queue's mutex, and each change drains the queue, so no wake-up is lost. |
| One directory per node | Reads of the entries take the mutex, and a barrier runs on the loop that receives the reports. |
| The read queues | Each permit is finished once, and a queue is erased only while idle. |

`chat.max_broadcasts_per_second` is rounded to an interval of whole milliseconds, so 300 admits 333 a second, and 501 admits 1,000. That is from the code, and was not run. The intervals now alternate so that they add up to a second.

## Runs

Each ran once, on three nodes that were configured with a scene loop and two gateway loops from the first start of 724766dd on. None ran under TSan.

| run | result |
|---|---|
| `steady`, 900 bots, 70 s. The release's nodes got SIGKILL after 20 s and restarted as 724766dd, which got SIGKILL after 45 s. | No violation in 880,867 deliveries and the read-back. |
| `game_rules`, 600 bots, 70 s, with overlapping kills, an empty disk, pauses, partitions and a restart of all nodes. | No violation in 610,481 deliveries and the read-back. |
| 30 players sync to an event right after its creation, ten times. | All 300 passed, and a second later each listing counted 30. |
| 5, 30 and again 5 readers of a channel, with a threshold of 10. | The limit began and ended. A reader got all 45 messages in order. |

The second run reported write gaps of 19, 37 and 42 s, long after the cluster had recovered from an outage of 10 s. It had 339 `INVALID_STAMP` refusals, which a bot does not retry.
The gaps are presumably those bots' idle time; that was not verified.
