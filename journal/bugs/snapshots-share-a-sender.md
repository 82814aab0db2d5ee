# Two snapshots from one sender outlasted its retained log

**Found by** `LargeSnapshotTest.RebuildEndsAlthoughTheLogBudgetDoesNotCoverAllTransfers`, once [other nodes won its elections](leaderships-go-to-one-node.md).

**Symptom.** Eight shards took 9 to 11 snapshots. Of seeds 1 to 20, that happened in 7 with the earlier election order and in 9 with the new one.

**Cause.** The [two transfers that continue](returning-node-never-catches-up.md) could have the same sender. Each then took twice as long, while that sender retained entries for both.

**Fix.** Beyond the same size, a transfer also yields to a larger one that is still arriving from its sender. All 20 seeds then took 8 snapshots; with the earlier order, one took 9.

**Cost.** A large rebuild from a single sender has one stream instead of two. That was not timed.

**Test.** The same, unchanged.
