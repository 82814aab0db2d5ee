# A listing by body missed a vessel that undocked during it

**Found by** an independent test of the core.

**Symptom.** A ship undocked in Earth orbit, and its former host burned to escape. A concurrent listing of the Earth 20 days later lacked the ship: 25 of 240 times without faults.

**Cause.** The ship's docked version came from one read, and the host's body from a later one.

**Fix.** A third read checks that each visitor is still docked to that host. Otherwise its own position counts. The host's ports could not show this, because a detach does not write to the host.

**Cost.** One more round trip for a page that has docked vessels.

**Test.** `ListingRaceTest`.
