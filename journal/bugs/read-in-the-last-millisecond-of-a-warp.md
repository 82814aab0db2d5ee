# A purchase was stamped in the last millisecond of a warp

**Found by** seed 130 of the simulator at da773e5e, as `write-rules`.

**Cause.** A detach, split or purchase has the stamp of its gateway's read. The shard refuses it while the player warps, and if their subspace has changed since the read.
But a warp's last millisecond advances the time by only 1 ms if that is what remains. A read in it has the final subspace, and the shard decides after the warp.

**Fix.** The gateway submits a failed reading if its time lies in a warp, so the write gets `WARPING` or `UNAVAILABLE`, as for any other read during a warp. No rule of the shard changes.
The test is `StampIsNeverInTheLastMillisecondOfAWarp`; without the fix, 3 of its 300 detaches have such a stamp.
