# A view stayed complete after the old connection of a move had ended

**Found by** an independent reading of the SDKs, and reproduced against scripted nodes.

**Symptom.** If the old connection ended while the new login was still waiting, the mirror stayed complete although no frame could arrive.

**Cause.** The view was marked only together with `on_connection_lost`, which a move rightly suppresses.

**Fix.** The end of the active connection marks it. A normal move is incomplete a few milliseconds sooner; its `Welcome` marked it anyway.

**Tests.** `ClientConnectionTest.ViewIsIncompleteOnceTheOldConnectionOfAMoveHasFailed`, which replaces a test that required the second
failure too; its namesake in `tests/python/test_session.py`.
