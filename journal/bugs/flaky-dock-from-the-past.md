# The one failure of `DockFromThePastKeepsALaterModule`

Its output was not kept, and [a clash of ports](bugs-found-by-cluster-tests.md#two-local-clusters-could-choose-the-same-ports) was a guess.
The test passed another 300 times, two at once, on a shared 8-core machine.

Reading it found no race. The sync follows `SetEvent` at once, but a gateway retries an unknown name for a second, and counts only while
its directory is current. The dock's `PARADOX` depends on the station's head alone, which was acknowledged before.

**Verdict.** Not reproduced, and no broken promise is known. The cause stays unproven.
