# The Python SDK never reconnected on a slow link

**Symptom.** At a round trip of 0.85 s it logged in, but after a reset every attempt timed out.

**Cause.** asyncio reports nothing during the TCP, TLS and WebSocket handshakes, so these and the `Login` counted as one silence. Its limit was 6.4 s for the first login, but 3.2 s later.

**Fix.** The end of the handshakes restarts the silence, and a login gets 1.5 times the last handshake's duration in addition, as in the client core. The conformance suite has the case for every SDK; Python failed it over TLS and
over secure WebSocket before the fix.
