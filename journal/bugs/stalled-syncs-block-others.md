# Syncs that awaited the object store blocked a gateway's other syncs

**Found by** a review of the code. Reproduced in the simulator with four permits.

**Symptom.** While the store failed or hung, syncs into a moved burn took all permits. A sync that needed no store waited for them, or got `UNAVAILABLE`.

**Cause.** A sync keeps its permit for 30 s, so that a backlog stays out of the data nodes' queues. The gateway could not tell such a backlog from a wait for the store.

**Fix.** A data node reports at once that a fetch needs the store. A permit is renewed every 1.5 s, unless its landing lacks a version for that reason.
A shorter timeout for all would have brought the backlog back.

**Cost.** One run header per such fetch. As with logins, each 192 stalled syncs delay those behind them by 1.5 s, once.

**Tests.** `StoreOutageTest.SyncsThatAwait*`.
