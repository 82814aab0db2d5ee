# After a late refusal of a `Track`, the next one did not deliver its vessels

**Found by** an independent test of the clients, in both SDKs.

**Symptom.** Behind a slow download, a `Track` timed out, and its `LIMIT_EXCEEDED` arrived later. Another `Track` was acknowledged, but a vessel that had been tracked before never appeared.

**Cause.** The SDK dropped its tracked vessels, as after a refusal on a new connection. The server still tracked the earlier set, and sends no version twice.

**Fix.** After such a refusal, the SDK sends an empty `Track` before its current one, until one is acknowledged. It waits for the application's own `Track` first.

The first fix did so before every repeated restoration. An independent test found that at two reads a second, the empty one always took the only token.

**Cost.** One more request in those cases.

**Tests.** `BlockingClientTest.TrackAfterALateRefusalDeliversItsVessels`, `test_late_refusal_of_a_track_resets_the_tracking_of_the_server`, `ClientRequestTest.RetriedRestorationOfTrackingTakesOneRead`.
