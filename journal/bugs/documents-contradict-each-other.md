# The documents contradicted each other

**Found by** an independent listing of the promises of commit 303b1f4.

**Cause.** Summaries were not rewritten when the behavior that they describe gained an exception.

| one page said | another said | resolution |
|---|---|---|
| Complete views hold under overload. | That was an open defect. | [Fixed](complete-view-lacks-late-writes.md). |
| No guarantee depends on message delay. | The exact lag bounds do. | The first now names the lag. |
| A crowd's landings delay no others. | Nearby players wait behind them. | Those players land in the crowd's scene. The first now says so. |
| A full or failed disk exits the node. | It only stops the replicas. | [Fixed](full-disk-aborts.md): the node exits. |
| Any role but two is a player's. | There is a moderator role. | The list has all three. |
| Logins are unlimited below pressure 0.2. | They are limited to 190 a second. | The rates now stand once, in docs/performance.md. |
| A request past a limit changes nothing. | It counts against rates and budgets. | The first now says both. |
| An operator can keep everything. | The cleanup floor still deletes. | The README now names the floor. |
| Memory budgets refuse nothing, and a reader has 15 s. | They disconnect after 2 s. | Both rows now mention the shortage of memory. |
| A degraded view lags 4 s; a replica grows by 1.7 GB/h. | 5 s; 1.8 GB/h | Consistent. The server states 4 s, and the protocol allows 5 s. Sizing rounds the measured growth up, and now says so. |
| Settings are given once. | They change live. | The introduction now says both. |
| A store outage spares views of the present. | A trailing player needs moved burns. | It spares views of each vessel's newest version. |

**Test.** The two fixes have their own. No test reads the wording.
