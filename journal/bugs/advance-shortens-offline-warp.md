# An advance shortened an offline warp

**Found by** independent tests of the operator's tools and of the time rules.

**Symptom.** A player warped to day 10 and logged out. `account advance --to 5d` left them at day 5.

**Cause.** The advance compared only the clock's current time, and then replaced the whole clock.

**Fix.** From rules version 3, an advance to a time before the `stop_time` keeps the warp. The clock jumps, runs at 1x as in a start delay until
the warp has caught up, and then warps. So the warp ends at the same moment and in the same subspace as without the advance. If the
advance leads past that subspace, the clock runs at 1x, and with `stops_offline` still stops at the `stop_time`.

**Cost.** None.

**Rejected.** Warping on at once from the new time ends the warp early, and so in a later subspace: past a ceiling, or apart from the
player whom it followed. Skipping warping accounts would let a slow warp hold the cleanup floor.

**Tests.** `LoginEndTest.AdvanceKeepsTheEndOfAnOfflineWarp` compares with a player who is not advanced.
`AdvanceOfIdleAccountsKeepsAWarpSinceVersion3` covers the other request.
