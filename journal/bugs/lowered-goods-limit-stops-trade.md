# A lowered `max_goods_per_vessel` stopped a station's trade

**Found by** reading, while every live setting was examined.

**Symptom.** A vessel with more goods than the new limit could not trade, or be granted more of a good that it had.

**Cause.** Each addition compared the whole cargo with the limit.

**Fix.** Since rules version 3, a write is refused only if it also raises the number of goods.

**Cost.** None.

**Test.** `SettingsTest.VesselAboveALoweredGoodsLimitTradesUnlessItsGoodsCountRises`, and `GoodsLimitTest` for both rules versions.
