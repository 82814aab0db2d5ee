# `vessel list --duplicates` missed copies

**Found by** an independent test of the operator's tools.

**Symptom.** It listed one of three copies: not that of a vessel which had been written to, nor that of one which escapes its body.

**Cause.** It compared only newest versions, and selected them by their body at the latest possible time.

**Fix.** It lists the vessels of all bodies, reads the first version of each changed import, and filters and compares those. It still lists only
unchanged copies. The copy of a removed vessel is no duplicate, since it may be a deliberate second import. Neither is that of a vessel whose first version cleanup has erased.

Identical lines of one file are listed too. That is no defect: they are copies by the option's definition, and nothing stored tells one import from the next. The manual gives the exact way, by the ids that the import printed.

**Cost.** The command pages through all vessels, and sends one request per changed import.

**Test.** `test_duplicates_include_copies_of_changed_and_escaping_vessels`.
