# A crowd stayed at the first step of degradation

**Found by** three tests of `DegradationTest`, when [an experiment](../decisions/send-slices.md#ticks-that-share-frames) shifted the phase of ticks. The release has it too.

**Cause.** A table of up to 1,024 rows counts as a crowd by its writes since the last tick. A change of step forces a tick, which may follow another at once. That tick counted few writes, and a degraded table keeps
its last rank. The crowd then went no further down until the overload was sustained, and lost its precedence over bystanders' views.

**Fix.** The tick that degrades a table keeps its rank, and the threshold is a rate.

**Test.** `CrowdReachesTheLastStepWhateverThePhaseOfItsTicks` fails in 4 of its 15 phases without the fix.
