# Lowering a ceiling released an open-ended warp

**Found by** an independent test of the core.

**Symptom.** A warp without a `stop_time` was to end at a ceiling on day 8. The operator moved it to day 6, or only repeated the command, which lowers it
by the elapsed time. The warp passed both and never ended.

**Cause.** A keepalive looked for ceilings only from the warp's provisional end on, which is 11.6 days ahead at 100,000x.

**Fix.** Since rules version 3, an event records when it was set. A warp is not extended if its granted part reaches a ceiling that was ahead of the
player then. What was granted is not shortened. Searching from the player's current time was rejected, because the next keepalive
may come after the new ceiling; searching from the warp's start would end it for a ceiling that was set behind the player.

**Tests.** `EventTest.LoweredCeilingDoesNotReleaseAnOpenEndedWarp`, with its version 2 twin and `CeilingBehindAWarpingPlayerDoesNotEndTheWarp`.

**A gap**, found by an independent test of this fix: setting the same ceiling again renewed its time, which released a warp that had passed it meanwhile. A ceiling
that moves back by at most a minute then kept its time (`SettingACeilingAgainDoesNotReleaseAWarpThatHasPassedIt`), which [was wrong too](lowered-ceiling-ends-warp-ahead.md).
