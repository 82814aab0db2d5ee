# A paused node decided by former limits

**Found by** an independent test of the operator's tools.

**Symptom.** After a change of settings had returned, a node that had been paused granted a warp over the new `max_warp_rate`, and refused a name within the new `max_name_bytes`.

**Cause.** Only gateways checked these limits, and a change awaits only the shards. It cannot await a node that is paused.

**Fix.** A command states the version of the settings that validated it. If the shard has a newer one, and has not seen the request before:

- A player's request is validated again by the shard. A refusal for a limit lacks the request's content, so it becomes `UNAVAILABLE`.
- An operator's request returns to its node, which validates it again once it has the settings. A shard sees only its own part of an import, so it could not decide for the whole.

An update has no room for the version, so shards always check its payload. A gateway that learns of a higher `max_payload_bytes` first therefore sends the change ahead of its updates.

Returning players' requests too would have reordered them. Reads keep the limits that their node has told the client.

**Cost.** One comparison per update, and 2 bytes per other command. Raising `max_payload_bytes` logs one command per node and shard.

**Test.** `OutdatedSettingsTest`.
