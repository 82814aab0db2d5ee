# A node that restarted in a partition held reconnections for 30 s

**Found by** reading the change that holds logins during a [cold start](../decisions/cold-start.md).

**Symptom.** A node restarted while it could reach no peer. The other two served, but a player who reconnected to it got keepalives and no `Welcome` for up to 30 s, and so tried no other node.

**Cause.** The hold assumed that no other node is ready while this one has reached no shard.

**Fix.** A gateway holds logins only while it has reached most data nodes within the last 3 s. Otherwise it refuses them as it did before.

**Cost.** If the processes of a cold start link to each other more than 3 s apart, the earliest refuses reconnections with paced retries until then. That was not measured at full size.
A node that is partitioned in its first 3 s still holds a login for the rest of them.

**Test.** `ReturningPlayerTest.LeavesAStartingNodeThatIsPartitionedFromItsPeers`.
