# A vessel's name reversed the dashboard's own text

**Found by** an independent test of the dashboard in a browser.

**Symptom.** After a name with U+2069 and U+202E, the owner's id read backward.

**Cause.** `<bdi>` is an inline isolate, which U+2069 ends. The override after it then covers the rest of the paragraph.

**Fix.** Each `<bdi>` is an inline block, and so a paragraph of its own. Names stay as they were written.

**Test.** `test_name_cannot_reverse_the_text_after_it` in `tests/python/test_dashboard.py`, which measures where the digits are drawn.
