# A closed Python client kept connecting

**Found by** an independent test of the SDKs.

**Symptom.** A client that was closed a few loop iterations after a request had ended its reconnection delay logged in again and again.

**Cause.** `asyncio.wait_for` of Python 3.11 swallows a cancellation if its awaitable has just finished, and cancellation was all that
`close()` relied on.

**Fix.** The SDK uses `asyncio.timeout`. Two awaits run code that it does not own, the WebSocket handshake and the application's
`refresh_token`; after each it checks whether it has been closed.

**Tests.** `test_closed_session_does_not_reconnect` and `test_connection_closed_during_its_handshake_sends_no_login` in
`tests/python/test_session.py`.
