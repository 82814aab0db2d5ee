# A backup lacked a change of settings

**Found by** an independent test of the operator's tools.

**Symptom.** A restored universe had a launch, but not the change of settings that was acknowledged before it.

**Cause.** The command took the settings from the topology, two seconds before the cut.

**Fix.** It takes them from the snapshots that it downloads: the newest change of the epoch that any shard had applied at the cut, or else the founding settings.

**Cost.** The command decodes each block once. Formats are unchanged.

**Rejected.** Reading the topology after the download would add changes that followed the cut, such as a short `chat_retention_ms`.

**Test.** `test_backup_has_the_settings_of_its_cut` alternates changes and launches throughout a backup.
