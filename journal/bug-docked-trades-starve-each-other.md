# Trades from one carrier starved each other

**Found by** an independent test of the core.

**Symptom.** 250 players on one carrier bought from a busy station. Up to 5% of their trades got `UNAVAILABLE` after 5 s, on a healthy cluster and a loaded machine.

**Cause.** [The carrier's intent](bug-trade-from-superseded-carrier.md) served one trade per round trip, although all only read.

**Fix.** Trades share an intent that is at most 200 ms old. A trade that misses it starts over, as before.

**Cost.** The carrier's own writes can wait 200 ms longer.

**Test.** `ThirdVesselTest.TradesFromOneCarrierShareItsIntent`.
