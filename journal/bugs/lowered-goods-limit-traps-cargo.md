# A lowered `max_goods_per_vessel` kept goods from leaving

**Found by** an independent test of the operator's tools.

**Symptom.** `TakeGoods` and `DiscardCargo` were refused if they named more goods than the lowered limit; with a limit of 0, always.

**Cause.** The list of goods to remove was validated like a cargo.

**Fix.** That list may always have 64 goods, the default limit.

**Cost.** None.

**Test.** `SettingsTest.VesselAboveALoweredGoodsLimitCanLoseGoods`.
