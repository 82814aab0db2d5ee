# A restore was reported as a replaced login

**Found by** an independent test of the SDKs. Reading the code behind it found the other two cases.

**Symptom.** After a restore, players who were newer than the backup got `LOGIN_REPLACED`, and their clients closed for good. In
the other direction, a client of the old epoch could displace a login of the new one, or return after a kick or an erasure. And a client resumed the
login that the backup held, with the controls and the open-ended warp of that moment, which its keepalives then extended.

**Cause.** A restored shard counted login ids on from the backup, so ids of two epochs were compared. `Login` names no epoch.

**Fix.** From rules version 3, the login ids of a restored universe start at its epoch times 2^20. An id at or below that base is
of another epoch: it counts as later than everything in the backup and earlier than everything since, and its login is never resumed.
An erased account leaves its last login id behind, so that it can be told from one that the backup lacks. Released clients need no change.

**Cost.** In a restored universe a login id takes 7 bytes of each logged update, where it took up to 3. A universe that a release
had restored [keeps its ids](upgrade-revives-ended-logins.md).

**Rejected.** An epoch in `Login` would not have helped released clients.

**Tests.** `LoginEndTest.ReconnectionAfterARestoreIsReplacedOnlyByEventsOfTheNewEpoch` and `LoginAndItsWarpEndWithTheEpochSinceVersion3`.

## Redactions and bans after the backup

A restore brings back text that was redacted after its backup, and lifts later bans. No fix is possible in the restore: it runs on empty nodes
after the cluster may have been lost, and nothing that it reads knows of them. It breaks no promise either, since a backup is one cut and the
guarantees hold within an epoch. The nodes log each of these requests, and [Operations](../../docs/operations.md) says to repeat them; it now names bans and mutes too.
