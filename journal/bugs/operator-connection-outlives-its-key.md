# An operator's connection outlived its key

**Found by** an independent reading of the gateway, and reproduced by a test of the clients.

**Symptom.** After SIGHUP had removed a key, HTTP and new logins refused its tokens, but an open connection still erased an account.

**Cause.** The token was verified at the login only.

**Fix.** It is verified again for each frame with a request. A failure ends the connection with `UNAUTHENTICATED`. Connections whose key remains stay open.

**Cost.** One signature check per such frame, as for an HTTP request.

**Test.** `test_connection_loses_its_rights_with_its_key` in `tests/python/test_operator_access.py`.
