# In an outage of the store, reads of present data waited behind those of moved data

**Found by** an independent test of the operator's tools.

**Symptom.** With the store down, 80 players of one node each read a page of moved chat. Other players' listings, new chat and new definitions then took 29 s.

**Cause.** A read reserves its largest possible reply in the gateway's output budget, and kept that for the 10 s in which it was retried. 21 pages fill the budget.
Definitions, chat backlogs, a slow store and a lost shard had the same effect.

**Fix.** While others wait for the budget, a check every 100 ms takes back the reservation of each read that has stalled. A read has not stalled while earlier ones still
succeed, so an overload remains bounded. A late reply is sent if the budget has room for it. Otherwise it is dropped, and the read runs once more with a reservation that it keeps.
More listings can now wait at once, so their retries back off to one a second. In the same case, the other reads took at most 0.2 s in one run.

**Rejected.** Failing at once, or releasing the reservation between attempts, does not help while a store hangs within an attempt.

**Cost.** Other large reads still wait 100 ms for each budget's worth of stalled ones. A read may run twice, and a listing may end up to a second after the store has returned.

**Tests.** `StoreOutageTest.ReadsOfMovedDataDoNotDelayOtherReads` and `ReadReservationTest`.
