# An outdated head showed half of an undock

**Symptom.** `subspace-simulate --starve --seed 3714081` at 01656a6e: a complete landing had a host after an undock, and its visitor before it.

**Cause.** The gateway's feed intake was delayed for 4 s, and then applied this backlog in order:

1. The feed had sent version 5 of the visitor as its head, for a subscription that the gateway then closed.
2. The vessel was no member when the undock wrote version 6, so the feed did not report it.
3. It became a member again, and the feed reported versions 7 to 12 as one write.

Meanwhile a new subscription had put the vessel back into the gateway's cache, which therefore accepted the first run. The third ended version 5 at the stamp of
version 7. A fetch later inserted version 6, but a table had already selected version 5 until that stamp. The cache handled an outdated head only if a range replaced it, and even
then bounded it by the stamp of that range.

**Fix.** `Timeline::add_successor` opens a gap after a head whose successor skips a sequence, and the cache tells the tables to select again. Tagging each run with its subscription
would also work, but changes the peer protocol. `HeadThatMissedWritesIsFollowedByAGap` fails without the fix. It covers the timeline; the report to the tables has only the
simulator, where 3 of 100 starved seeds reach `outdated_head_detected`.

Release 3f07c25 has the same function; whether it can reach this order was not tried.
