# Trades from one carrier starved each other

**Found by** an independent test of the core.

**Symptom.** 250 players on one carrier bought from a busy station. Up to 5% of their trades got `UNAVAILABLE` after 5 s, on a healthy cluster and a loaded machine.

**Cause.** [The carrier's intent](trade-from-superseded-carrier.md) served one trade per round trip, although all only read.

**Fix.** Trades share the intent. Once a write to the carrier waits, they join for at most 200 ms more.
An operator's write does not wait, because it never moves the carrier.

The first fix shared every intent for only 200 ms. An independent test with slow disks found that 2 to 3% of the trades still failed at 80 ms per sync, and that an operator's rename took up to 20 s at 30 ms.

**Cost.** The carrier's own writes can wait 200 ms longer.

**Test.** `ThirdVesselTest.TradesFromOneCarrierShareItsIntent`.

## With a pilot

A third test found the second fix sufficient only without a pilot. With one, a write nearly always waits, a trade that missed the 200 ms started over, and 2% failed at 80 ms per sync.

**Fix.** The intent holds such a read, and repeats it after the waiting writes.

- *No deadlock.* A read waits only for other readers, never for a write's intent. A trade with two carriers locks them in order of id, and waits only for a higher one.
- *No new outcome.* The carrier is read and locked when the wait ends, as if the query had arrived then.
- *No spreading outage.* A reader may await a shard without a quorum. So the wait ends when the intent is 1 s old, and the trade goes on as before.

Real processes, 100 traders for 40 s, 80 ms per sync and 10 updates a second per carrier, one run each:

| station | | accepted | `UNAVAILABLE` | trade p99 | carrier update p99 |
|---|---|---|---|---|---|
| piloted | before | 2,943 | 2 | 3.95 s | 0.63 s |
| | after | 3,633 | 0 | 1.26 s | 0.63 s |
| docked to a second carrier | before | 1,443 | 60 | 6.26 s | 0.92 s |
| | after | 2,372 | 0 | 2.23 s | 0.92 s |

With each node paused for 3 s and one killed, 4 of 1,902 trades got `UNAVAILABLE`, and the station's cargo matched the others.

Simulator seeds 1 to 150 pass, but none holds a read. In a temporary build in which every trade locks its carriers and none shares an intent, 600 seeds passed, of which 15 held one.

**Cost.** While a trade waits, up to 1 s, its visitor's intent delays views of two-vessel writes. The intent's record of version 3 has one more field.

**Tests.** `ThirdVesselTest.TradesFromAPilotedCarrierNeedNoRetry` and `SharedCarrierTest`.
