# Small requests for a shard without a quorum exhausted memory

**Found by** a review of [an earlier fix](buffers-without-byte-bounds.md), which covered only requests over 32 KiB.

**Symptom.** With two of six nodes paused, 25 players each sent ten definitions of 30 KB a second to vessels whose shards had no quorum.
Three nodes grew from 75 MiB to between 1,397 and 1,506 in 42 s, when the run was stopped.

**Cause.** The player's shard holds each request until it is answered, and its limits are per player and per pair of shards.

**Fix.** A gateway admits 4 MiB of requests for all shards that have made no progress for 2 s, counting 1 KiB more for each, and refuses the rest with `UNAVAILABLE`.
That covers updates, chat and the host of a two-vessel write too. A shard's part is free again once it makes progress. The same load stayed at up to 130 MiB for 90 s.

A gateway cannot see that a request would wait behind an intent on a healthy shard. From rules version 3 on, that shard refuses one of over 2 KiB if the intent is 2 s old.
What can still wait there, and for a carrier or an owner's clock, is small: at most `max_pending_requests` per player, which is less than their recorded outcomes.

**Cost.** In a long outage most requests are refused instead of waiting. Updates of another shard's vessel take one more check.

**Tests.** `LostQuorumTest.Waiting*` and `DefinitionDoesNotWaitBehindAStalledDock`.
