# A clean restart disconnected players whose token had expired

**Found by** an independent test of the clients.

**Symptom.** A stopping node redirected its players. Their logins elsewhere were refused, and although each SDK got a new token at once, it stayed until it was disconnected.

**Cause.** The address of the move was forgotten with the refused login.

**Fix.** Both SDKs repeat the move after the refresh. They do not if the refused token was itself under 10 s old, so a bad token causes no loop.

**Tests.** `ClientConnectionTest.RepeatsAMoveOnceWithARefreshedToken`; `test_move_is_repeated_with_a_refreshed_token` in `tests/python/test_session.py`.
