# A listing showed half of a two-vessel write

**Found by** a review of the documents, which admitted it. Two unit tests then showed it.

**Symptom.** One page of `ListVessels` had a trade on the host and not on the visitor, so goods did not add up. With the visitor's shard cut
off from the host's, that could last for the whole partition.

**Cause.** A look-up waits for an intent on its vessel, but a listing did not. Its nodes also read at different moments.

**Fix.** A listing waits for the intents from before its barrier, and each node states its resolved time. If the page holds a later pair
time, the gateway reads it again once all shards have passed that time. If there is then another, the page ends before that vessel, or holds
it alone. Reading again until none is left would never end beside a busy station.

Separate pages stay separate reads, like two look-ups: the later one may show a write that the earlier one preceded.

**Cost.** A page waits for the two-vessel writes in flight on its shards, and is `UNAVAILABLE` while one cannot be resolved. A page with a
vessel that is trading is read twice, and may be short.

**Tests.** `VesselReadsTest.ListingWaitsForAnIntent` and `NoPageShowsHalfOfAConcurrentTrade` fail without the fix.
