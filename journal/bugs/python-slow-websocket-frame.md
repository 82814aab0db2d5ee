# The Python SDK never received a slow frame over WebSocket

**Found by** an independent test of the clients.

**Symptom.** A 2 MiB definition at 250 kB/s made the SDK abandon one healthy connection after another.

**Cause.** The WebSocket library reports only whole messages, so arriving bytes counted as silence. The TCP transport had the same
mistake at a smaller scale: it reported progress only for each 16 KiB.

**Fix.** Both report every arrival of bytes. The C++ SDK already compares its transport's byte count.

**Test.** `test_part_of_a_frame_is_reported_as_progress` in `tests/python/test_session.py`.
