# A ban moved the reference time

**Found by** an independent test of the time rules.

**Symptom.** Banning two imported accounts that had never logged in moved the reference time 300 days forward, to theirs.

**Cause.** A kick or ban gives the account a new login id, which the sample of accounts took as proof of a login.

**Fix.** From rules version 3 the account records that it still awaits its first login. So does an imported one that inherits the login id of an erased account.
An account that a release has already kicked counts until `reference_window_ms` after its creation.

**Cost.** 8 bytes of memory an account.

**Test.** `LoginEndTest.OnlyALoginMakesAnAccountCountForTheReferenceTimeSinceVersion3`.
