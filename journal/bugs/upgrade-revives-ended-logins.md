# An upgrade revived ended logins

**Found by** an independent test of upgrades.

**Symptom.** In a universe that commit 303b1f4 had restored, a client that had been replaced before the upgrade took its login back afterwards. The client of an erased account returned too, and its time went backward.

**Cause.** [Our fix for restores](restore-reported-as-login-replaced.md) took every small login id for one of an earlier epoch, but the releases issue small ids in every epoch.

**Fix.** A restore sets `separates_login_ids` in the topology, and only such an epoch has the large ids. The field never changes, so all replicas decide alike.

**Cost.** An epoch that a release began compares ids as that release did, also for a client that has not connected since before that restore.

**Test.** `RestoredUniverseTest`, and `test_restore_separates_login_ids`.
