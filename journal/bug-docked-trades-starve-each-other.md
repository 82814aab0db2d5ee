# Trades from one carrier starved each other

**Found by** an independent test of the core.

**Symptom.** 250 players on one carrier bought from a busy station. Up to 5% of their trades got `UNAVAILABLE` after 5 s, on a healthy cluster and a loaded machine.

**Cause.** [The carrier's intent](bug-trade-from-superseded-carrier.md) served one trade per round trip, although all only read.

**Fix.** Trades share the intent. Once a write to the carrier waits, they join for at most 200 ms more; a trade that misses that starts over.
An operator's write does not wait, because it never moves the carrier.

The first fix shared every intent for only 200 ms. An independent test with slow disks found that 2 to 3% of the trades still failed at 80 ms per sync, and that an operator's rename took up to 20 s at 30 ms.

**Cost.** The carrier's own writes can wait 200 ms longer.

**Test.** `ThirdVesselTest.TradesFromOneCarrierShareItsIntent`.

**Still open.** A third test found the second fix sufficient only without a pilot. With one, a write nearly always waits, and 2% of the trades failed at 80 ms per sync.
`TradesFromAPilotedCarrierNeedNoRetry` is expected to fail. We have not tried holding the read behind the waiting writes, which must not close a cycle of intents.
