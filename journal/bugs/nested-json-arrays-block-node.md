# Nested JSON arrays blocked a node

**Found by** an independent test of the HTTP API.

**Symptom.** A moderator's body of 1.2 MB with 200,000 nested arrays occupied the maintenance thread, and an operator's the event loop, for as long as the test watched.

**Cause.** Protobuf's parser flattens nested arrays, and builds the whole path of each invalid element. The check before it did not bound their depth.

**Fix.** An array inside an array gets status 400. No message has one.

**Test.** `test_array_inside_an_array_is_refused` in `tests/python/test_http_limits.py`. It replaces the case of `test_array_element_count` with 8 million brackets, which is now refused sooner.
