# One HTTP body of 16 MiB took a node to 1.5 GiB

**Found by** an independent test of the HTTP limits, with a moderator's token.

**Symptom.** An array of 8 million numbers, or of as many nested arrays, aborted a node that had a cap of 1 GiB.

**Cause.** The check before protobuf's parser counted objects only.

**Fix.** It also counts the other elements of arrays, and refuses more than 1,000,000 with status 413.

**Test.** `test_array_element_count` in `tests/python/test_http_limits.py`, under the same cap.
