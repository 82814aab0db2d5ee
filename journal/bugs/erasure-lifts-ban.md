# An erasure lifted a ban

**Found by** an independent review of the documents, which stated it.

**Symptom.** A banned player whose account was erased, as a studio must do on request, could log in again at once. A mute ended too.

**Cause.** The ban was a field of the account.

**Fix.** From rules version 3, an erasure leaves a record with the ban, the mute and the last login id. The ban refuses logins without
creating an account, `--undo` lifts it, and a new account inherits both, whether a login or an import creates it.

**Cost.** One small record for each erased player who has not returned. It holds no time, group, block list or text.

**Tests.** `LoginEndTest.BanOutlastsErasureUntilItIsLiftedSinceVersion3` and `NewAccountInheritsTheTemporaryBanAndTheMuteOfAnErasedOne`.
