# A JSON field could be repeated in its other spelling

**Found by** an independent test of the HTTP API.

**Symptom.** `{"player_id": 1, "playerId": 2, "is_banned": true}` banned player 2.

**Cause.** Keys were compared as text, and protobuf accepts both spellings.

**Fix.** They are compared without case and underscores, in requests and in imported files. No message has a map, whose keys this would confuse.

**Test.** `test_bad_import_names_the_line_and_changes_nothing` in `tests/python/test_admin_commands.py`.
