# An operator's removal could not be undone

**Found by** an independent test of the operator's tools.

**Symptom.** After `vessel remove`, `relaunch` called the vessel's last version not retained, if it had a definition.

**Cause.** The definition was read by the version's stamp. An operator's removal has the same stamp, as may a change of the definition.

**Fix.** It is read by the version's sequence.

**Cost.** One more field between nodes.

**Test.** `test_version_is_relaunched_after_a_removal_with_its_stamp`.
