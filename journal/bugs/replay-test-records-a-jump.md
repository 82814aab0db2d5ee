# The replay test recorded a vessel that jumped

**Found by** running `ObjectStoreTest.ColdBurnReplaysWithoutAGap` with other seeds. It failed for seed 72 of the first 150.

**Symptom.** The view became incomplete 16 s into the replay, although every fetch had arrived over a second ahead.

**Cause.** The test, not the server. It computed each position for `get_time()`, the time of the client's last frame, but stamped it with `get_stamp()`. Once those were
0.85 s apart, the focus jumped 6.4 km and left its scene, which has 4 km of slack. A view is rightly incomplete until the next scene has loaded.

**Fix.** The position is that of the stamp. No assertion, latency or seed changed. Seeds 1 to 400 pass.
