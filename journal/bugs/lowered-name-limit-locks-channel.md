# A lowered `max_name_bytes` locked existing channels

**Found by** an independent test of the clients.

**Symptom.** A channel with a longer name could not be read, redacted or left.

**Cause.** Every request that names a channel was checked against the current limit.

**Fix.** Only a player's message is. A join may always name 128 bytes, the default. Other requests may name a channel of up to 1,024 bytes, the highest possible limit.

**Cost.** None.

**Test.** `SettingsTest.ChannelAboveALoweredNameLimitCanBeReadAndRedacted`.
